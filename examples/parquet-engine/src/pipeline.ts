/** The pipeline: builds files, puts them in the store, and submits the changes that name them. */
import crc32c from "crc-32/crc32c.js";
import { randomUUID } from "node:crypto";
import { mkdir, open, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import {
  type Built,
  type Column,
  joinSegments,
  type Sale,
  writeSegment,
  writeTotals,
} from "./files.js";

interface StoredObject {
  file: string;
  offset: number;
  length: number;
  crc32c: number;
  charge: number;
}

interface Piece {
  segment: { id: number; content: { rows: StoredObject } };
  shards: string;
}

/** Calls any of the nodes, again and again while the failure is one that may pass. */
export async function call<T>(
  urls: string[],
  method: string,
  path: string,
  body?: object,
): Promise<T> {
  for (let attempt = 0; ; attempt++) {
    const url = urls[Math.floor(Math.random() * urls.length)] + path;
    const reply = await fetch(url, { method, body: JSON.stringify(body) }).catch(() => null);
    const json = (await reply?.json().catch(() => null)) as { error?: { retryable: boolean } };
    if (reply?.ok && json) return json as T;
    if (json?.error?.retryable === false || attempt === 600)
      throw new Error(`${method} ${path}: ${JSON.stringify(json)}`);
    await sleep(100);
  }
}

export class Pipeline {
  /** @param store the cluster's store, here a directory */
  constructor(
    private readonly urls: string[],
    private readonly collection: string,
    private readonly store: string,
  ) {}

  /** Adds the sales of every shard at once. Gives the change's number. */
  async seal(byShard: Sale[][], by: Column): Promise<number> {
    const segments = byShard.map((sales, shard) =>
      this.segment(`${shard}`, by, (path) => writeSegment(path, sales)),
    );
    return this.submit({ type: "seal", segments: await Promise.all(segments) });
  }

  /** Replaces each shard's segments by one. */
  async compact(by: Column): Promise<void> {
    const pieces = await this.pieces();
    for (const shards of new Set(pieces.map((piece) => piece.shards))) {
      const inputs = pieces.filter((piece) => piece.shards === shards);
      const files = inputs.map((piece) => this.pathOf(piece.segment.content.rows));
      await this.submit({
        type: "compact",
        inputs: inputs.map(({ segment }) => ({ segment: segment.id, shards })),
        outputs: [await this.segment(shards, by, (path) => joinSegments(path, files))],
      });
    }
  }

  /** Gives every segment another index, all in one version. No segment is loaded again. */
  async reindex(by: Column): Promise<void> {
    const reindex = [];
    for (const { segment } of await this.pieces())
      reindex.push({ segment: segment.id, add: [await this.index(segment.content.rows, by)] });
    await this.submit({ type: "seal", reindex });
  }

  private async segment(shards: string, by: Column, build: (path: string) => Promise<Built>) {
    const rows = await this.upload(build);
    return { shards, rows, indexes: [await this.index(rows, by)] };
  }

  private async index(rows: StoredObject, by: Column) {
    const object = await this.upload((path) => writeTotals(path, this.pathOf(rows), by));
    return { field: "totals", settings: { opaque: { by } }, object };
  }

  private async upload(build: (path: string) => Promise<Built>): Promise<StoredObject> {
    const unique = randomUUID().replaceAll("-", "");
    const { path, charge } = await build(join(tmpdir(), unique));
    const bytes = await readFile(path);
    await rm(path);
    const { spec, upload_epoch } = await this.rules();
    const file = `${spec.id}/${upload_epoch}-${unique}`;
    const object = { file, offset: 0, length: bytes.length, crc32c: crc32c.buf(bytes), charge };
    // A file must be durable before a change names it. With S3 this is one PUT.
    await mkdir(dirname(this.pathOf(object)), { recursive: true });
    await sync(this.pathOf(object), bytes);
    await sync(dirname(this.pathOf(object)));
    await sync(this.store);
    return object;
  }

  /** The same change gets the same number however often it is sent. */
  private async submit(change: object): Promise<number> {
    const body = { collection_id: (await this.rules()).spec.id, change };
    return (await this.ask<{ change: number }>("POST", "/changes", body)).change;
  }

  private rules() {
    return this.ask<{ spec: { id: number }; upload_epoch: number }>("GET", "/build-rules");
  }

  private async pieces(): Promise<Piece[]> {
    return (await this.ask<{ pieces: Piece[] }>("GET", "/versions/current/pieces")).pieces;
  }

  private pathOf(object: StoredObject): string {
    return join(this.store, object.file);
  }

  private ask<T>(method: string, path: string, body?: object): Promise<T> {
    return call(this.urls, method, `/v1/collections/${this.collection}${path}`, body);
  }
}

async function sync(path: string, bytes?: Buffer): Promise<void> {
  const file = await open(path, bytes ? "wx" : "r");
  if (bytes) await file.writeFile(bytes);
  await file.sync();
  await file.close();
}

import { stringify } from "./json.js";
import { KeySequence } from "./key-sequence.js";
import { SeenVersion } from "./seen-version.js";
import { type Call, CallToken, type Options, TidemarkError, Transport } from "./transport.js";
import type {
  CollectionStatus,
  CreateRequest,
  Fields,
  Guards,
  MultiSearchRequest,
  MultiSearchResponse,
  Schemas,
  SearchRequest,
  SearchResponse,
  Write,
} from "./types.js";
import { ANY_ROW, WriteOrder } from "./write-order.js";

const DEFAULT_SEARCH_TIMEOUT_MS = 5000;

/** Past a search's own timeout, so that the entry's explanation can arrive. */
const SEARCH_GRACE_MS = 250;

/** Half a write token's life, so that one seldom expires while a write is under way. */
const TOKEN_MS = 5 * 60_000;

/**
 * A connection to a cluster. Each search carries the newest version of its collection that this
 * client has seen, and every call is retried on other nodes. A failure is a {@link TidemarkError}.
 */
export class Tidemark {
  readonly #transport: Transport;
  readonly #hedgeAfterMs: number;
  readonly #keys = new KeySequence();
  readonly #orders = new Map<string, WriteOrder>();
  readonly #seen = new Map<string, SeenVersion>();
  readonly #writeTokens = new Map<string, { value: string; at: number }>();

  constructor(options: Options) {
    this.#transport = new Transport(options);
    this.#hedgeAfterMs = options.hedgeAfterMs ?? 150;
  }

  async search<Row = Fields>(
    collection: string,
    request: SearchRequest = {},
  ): Promise<SearchResponse<Row>> {
    return this.#read(collection, "search", request, typeof request.cursor === "string");
  }

  /** Several searches in one request, all answered from one version. */
  async searches<Row = Fields>(
    collection: string,
    request: MultiSearchRequest,
  ): Promise<MultiSearchResponse<Row>> {
    return this.#read(collection, "searches", request, false);
  }

  /**
   * Asks the engine of an opaque collection. With `pin`, the answer has a `cursor`, with which a
   * further query reads the same version.
   */
  async query<Result = unknown>(
    collection: string,
    request: Schemas["EngineQuery"],
  ): Promise<Schemas["EngineAnswer"] & { result: Result }> {
    return this.#read(collection, "query", request, request.cursor !== undefined);
  }

  async #read<Answer extends { version: number }>(
    collection: string,
    call: string,
    request: Pick<SearchRequest, "min_version" | "timeout_ms">,
    laterPage: boolean,
  ): Promise<Answer> {
    return this.#seenOf(collection).search(request.min_version ?? 0, laterPage, (floor) =>
      this.#transport.send<Answer>({
        method: "POST",
        path: pathOf(collection, call),
        body: json({ ...request, min_version: floor || undefined }),
        timeoutMs: (request.timeout_ms ?? DEFAULT_SEARCH_TIMEOUT_MS) + SEARCH_GRACE_MS,
        patienceMs: this.#hedgeAfterMs,
      }),
    );
  }

  #seenOf(collection: string): SeenVersion {
    const seen = this.#seen.get(collection) ?? new SeenVersion();
    this.#seen.set(collection, seen);
    return seen;
  }

  /** Every page of a search. With `pin`, they are all of one version. */
  async *pages<Row = Fields>(
    collection: string,
    request: SearchRequest = {},
  ): AsyncGenerator<SearchResponse<Row>> {
    let { cursor, offset } = request;
    do {
      const page = await this.search<Row>(collection, { ...request, cursor, offset });
      yield page;
      cursor = page.cursor;
      offset = undefined;
    } while (cursor !== undefined);
  }

  /**
   * Saves rows and deletes as one atomic change, exactly once, and returns its number, for
   * `min_change`. After a retryable failure, a call with the same key settles whether it was saved.
   */
  async write<Row = Fields>(
    collection: string,
    rows: Write<Row>[],
    idempotencyKey?: string,
  ): Promise<number> {
    return (await this.#save(collection, "rows", idsOf(rows), linesOf(rows), idempotencyKey))
      .change;
  }

  /** Saves rows with their position in a stream, unless the collection is at or past that. */
  async writeAt<Row = Fields>(
    collection: string,
    rows: Write<Row>[],
    at: { source: string; position: number | bigint; after?: number | bigint },
  ): Promise<Schemas["Saved"]> {
    if (!/^[\w.:/-]+$/.test(at.source)) throw badRequest("that is not a valid name for a source");
    const after = at.after === undefined ? "" : `; after=${at.after}`;
    return this.#save(collection, "rows", idsOf(rows), linesOf(rows), undefined, {
      "tidemark-source": `${at.source}=${at.position}${after}`,
    });
  }

  /** Deletes the rows that pass every filter, as one change, and returns its number. */
  async deleteWhere(
    collection: string,
    filter: Schemas["Filter"][],
    idempotencyKey?: string,
  ): Promise<number> {
    requireSet(filter);
    return (await this.#save(collection, "delete", ANY_ROW, json({ filter }), idempotencyKey))
      .change;
  }

  /**
   * Saves a pipeline's change, and returns its number. It is a seal, a compaction, a swap, or the
   * withdrawal of a seal.
   */
  async submit(
    collection: string,
    request: Schemas["ChangeRequest"],
    idempotencyKey?: string,
  ): Promise<number> {
    return (await this.#save(collection, "changes", ANY_ROW, json(request), idempotencyKey)).change;
  }

  /** A version's segments. The version `saved` also has those that wait to be served. */
  async pieces(
    collection: string,
    version: number | "current" | "saved" = "current",
  ): Promise<Schemas["Version"]["pieces"]> {
    const path = pathOf(collection, "versions", String(version), "pieces");
    return (await this.#call<Schemas["Version"]>("GET", path)).pieces;
  }

  /** A collection shares it with its drafts, whose rows a publish makes its own. */
  #orderOf(collection: string): WriteOrder {
    const owner = collection.replace(/\/.*/, "");
    const order = this.#orders.get(owner) ?? new WriteOrder(this.#transport.timeoutMs);
    this.#orders.set(owner, order);
    return order;
  }

  #save(
    collection: string,
    call: string,
    ids: string[],
    body: string,
    idempotencyKey: string | undefined,
    headers: Record<string, string> = {},
  ): Promise<Schemas["Saved"]> {
    return this.#orderOf(collection).enqueue(ids, (timeoutMs) => {
      const save = (key: string) => this.#saveNow(collection, call, body, key, headers, timeoutMs);
      return idempotencyKey === undefined ? this.#keys.withKey(save) : save(idempotencyKey);
    });
  }

  async #saveNow(
    collection: string,
    call: string,
    body: string,
    idempotencyKey: string,
    headers: Record<string, string>,
    timeoutMs: number,
  ): Promise<Schemas["Saved"]> {
    if (!/^[ -~]{1,128}$/.test(idempotencyKey)) {
      throw badRequest("the idempotency key must be 1 to 128 printable ASCII characters");
    }
    const known = this.#writeTokens.get(collection);
    const token = new CallToken(
      known && Date.now() - known.at < TOKEN_MS ? known.value : undefined,
    );
    const saved = await this.#transport
      .send<Schemas["Saved"]>({
        method: "POST",
        path: pathOf(collection, call),
        body,
        headers: { ...headers, "idempotency-key": idempotencyKey },
        // A large batch takes seconds to build, and a hedge would build it twice.
        patienceMs: 1000 + body.length / 1000,
        timeoutMs,
        token,
      })
      .catch((error: unknown) => {
        this.#writeTokens.delete(collection);
        throw error;
      });
    this.#writeTokens.set(collection, { value: token.value, at: Date.now() });
    return saved;
  }

  /** The newest version of a collection that this client has seen, or 0. */
  seenVersion(collection: string): number {
    return this.#seen.get(collection)?.newest ?? 0;
  }

  /** Resolves once the collection can be searched. */
  create(collection: string, definition: CreateRequest): Promise<CollectionStatus> {
    return this.#redefine(collection, "PUT", definition);
  }

  /** With cells, a checkpoint of it is kept for a day, unless `discard_changes` is set. */
  drop(collection: string, options?: Schemas["DropRequest"]): Promise<CollectionStatus> {
    return this.#orderOf(collection).enqueue(ANY_ROW, (timeoutMs) =>
      this.#redefine(collection, "DELETE", options, timeoutMs),
    );
  }

  async status(collection: string): Promise<CollectionStatus> {
    return this.#call("GET", pathOf(collection));
  }

  /** Where a recent or slow write spent its time. */
  async trace(collection: string, change: number): Promise<Schemas["ChangeTrace"]> {
    return this.#call("GET", pathOf(collection, "changes", String(change)));
  }

  /** The slowest writes of the last hour, the slowest first. */
  async slowChanges(): Promise<Schemas["ChangeTrace"][]> {
    return (await this.#call<Schemas["SlowChanges"]>("GET", "/v1/changes/slow")).changes;
  }

  async compact(collection: string): Promise<CollectionStatus> {
    return this.#call("POST", pathOf(collection, "compact"), {});
  }

  async setIndex(
    collection: string,
    field: string,
    settings: Schemas["IndexRequest"],
  ): Promise<CollectionStatus> {
    return this.#call("PUT", pathOf(collection, "indexes", field), settings);
  }

  /** Adds a field, which older rows lack. */
  async addField(
    collection: string,
    name: string,
    field: Schemas["Field"],
  ): Promise<CollectionStatus> {
    return this.#call("PUT", pathOf(collection, "fields", name), field);
  }

  /** Replaces all groups of synonyms. They count from a version that soon follows. */
  async setSynonyms(collection: string, synonyms: string[][]): Promise<CollectionStatus> {
    return this.#call("PUT", pathOf(collection, "synonyms"), { synonyms });
  }

  /** Adds the groups that the collection lacks, and keeps any that others add meanwhile. */
  async addSynonyms(collection: string, synonyms: string[][]): Promise<CollectionStatus> {
    return this.#call("POST", pathOf(collection, "synonyms"), { synonyms });
  }

  async synonyms(collection: string): Promise<string[][]> {
    const path = pathOf(collection, "synonyms");
    return (await this.#call<Schemas["SynonymsRequest"]>("GET", path)).synonyms;
  }

  async setCopies(collection: string, copies: number): Promise<CollectionStatus> {
    return this.#call("PUT", pathOf(collection, "copies"), { copies });
  }

  /** Bounds what writes may bring one copy to. Null removes the bound. */
  async setQuota(collection: string, bytes: number | null): Promise<CollectionStatus> {
    return this.#call("PUT", pathOf(collection, "quota"), { bytes });
  }

  /** An on-demand collection sleeps when its memory is wanted, and wakes at the next search. */
  async setResidency(
    collection: string,
    residency: Schemas["Residency"],
  ): Promise<CollectionStatus> {
    return this.#call("PUT", pathOf(collection, "residency"), { residency });
  }

  /**
   * Makes a draft. The name in its status, such as `shop/nightly`, stands for it wherever a
   * collection is written, searched, watched or dropped.
   */
  createDraft(
    collection: string,
    draft: string,
    request: Schemas["DraftRequest"],
  ): Promise<CollectionStatus> {
    return this.#redefine(`${collection}/${draft}`, "PUT", request);
  }

  async drafts(collection: string): Promise<Schemas["CollectionSummary"][]> {
    return (await this.#call<Schemas["DraftList"]>("GET", pathOf(collection, "drafts"))).drafts;
  }

  /** Replaces the collection's rows and definition by a draft's, and returns the change's number. */
  async publish(
    collection: string,
    draft: string,
    conditions: Schemas["PublishRequest"] = {},
  ): Promise<number> {
    return (await this.publishAndCount(collection, draft, conditions)).change;
  }

  /** Like `publish`, and also says how many rows there were and are. */
  async publishAndCount(
    collection: string,
    draft: string,
    conditions: Schemas["PublishRequest"] = {},
  ): Promise<Schemas["Published"]> {
    const path = pathOf(collection, "drafts", draft, "publish");
    // Later writes need not wait, since a publish carries them over.
    return this.#orderOf(collection).after(ANY_ROW, (timeoutMs) =>
      this.#call("POST", path, conditions, timeoutMs),
    );
  }

  /** Keeps the collection's saved rows in the store, in place of any checkpoint of that name. */
  async checkpoint(collection: string, name: string): Promise<Schemas["CheckpointList"]> {
    return this.#call("PUT", pathOf(collection, "checkpoints", name), {});
  }

  async deleteCheckpoint(collection: string, name: string): Promise<Schemas["CheckpointList"]> {
    return this.#call("DELETE", pathOf(collection, "checkpoints", name));
  }

  async checkpoints(collection: string): Promise<Schemas["CheckpointList"]> {
    return this.#call("GET", pathOf(collection, "checkpoints"));
  }

  /** Serves a checkpoint's rows again as a new version, and returns the change's number. */
  async rollback(collection: string, checkpoint: string): Promise<number> {
    const path = pathOf(collection, "rollback");
    const saved = await this.#orderOf(collection).enqueue(ANY_ROW, (timeoutMs) =>
      this.#call<Schemas["Saved"]>("POST", path, { checkpoint }, timeoutMs),
    );
    return saved.change;
  }

  /** The collections whose names begin with `prefix`, from every page. */
  async collections(prefix = ""): Promise<Schemas["CollectionSummary"][]> {
    return this.#listed("/v1/collections", prefix);
  }

  /** What each of those has used since it was created, and its sizes now. */
  async usage(prefix = ""): Promise<Schemas["CollectionUsage"][]> {
    return this.#listed("/v1/usage", prefix);
  }

  async #listed<Line>(path: string, prefix: string): Promise<Line[]> {
    const pages: Line[][] = [];
    let cursor: string | undefined = "";
    while (cursor !== undefined) {
      const query: string = new URLSearchParams({ limit: "5000", prefix, cursor }).toString();
      const page = await this.#call<{ collections: Line[]; cursor?: string }>(
        "GET",
        `${path}?${query}`,
      );
      pages.push(page.collections);
      cursor = page.cursor;
    }
    return pages.flat();
  }

  async nodes(): Promise<Schemas["NodeStatus"][]> {
    return (await this.#call<Schemas["NodeList"]>("GET", "/v1/nodes")).nodes;
  }

  /** Those of these nodes that are safe to stop together. Earlier ones are taken first. */
  async stoppable(nodes: string[]): Promise<Schemas["NodeStatus"][]> {
    const path = `/v1/nodes/${nodes.map(encodeURIComponent).join(",")}/stoppable`;
    return (await this.#call<Schemas["NodeList"]>("GET", path)).nodes;
  }

  /** The cluster's feature level, and which levels each process supports. */
  async upgradeStatus(): Promise<Schemas["UpgradeStatus"]> {
    return this.#call("GET", "/v1/upgrade");
  }

  /** Raises the feature level for good, if every process supports the new one. */
  async finalizeUpgrade(): Promise<Schemas["UpgradeStatus"]> {
    return this.#call("POST", "/v1/upgrade/finalize", {});
  }

  async #redefine(
    collection: string,
    method: Call["method"],
    body?: object,
    timeoutMs?: number,
  ): Promise<CollectionStatus> {
    const status = await this.#call<CollectionStatus>(method, pathOf(collection), body, timeoutMs);
    this.#seenOf(collection).redefined();
    return status;
  }

  #call<T>(method: Call["method"], path: string, body?: object, timeoutMs?: number): Promise<T> {
    const call = { method, path, body: body && json(body), timeoutMs };
    if (method === "GET") return this.#transport.send(call);
    // The first attempt only fetches the token that the others bear.
    const headers = { "idempotency-key": crypto.randomUUID() };
    return this.#transport.send({ ...call, headers, token: new CallToken() });
  }
}

function pathOf(collection: string, ...rest: string[]): string {
  const slash = collection.indexOf("/");
  const owner =
    slash < 0 ? [collection] : [collection.slice(0, slash), "drafts", collection.slice(slash + 1)];
  const names = [...owner, ...rest];
  for (const name of names) {
    // Escaping would not do: a URL treats ".." as a step up, however it is written.
    if (!/^[\p{L}\p{N}][\p{L}\p{M}\p{N}_.-]*$/u.test(name))
      throw badRequest(`${JSON.stringify(name)} is not a valid name`);
  }
  return `/v1/collections/${names.map(encodeURIComponent).join("/")}`;
}

function idsOf(rows: { id: string }[]): string[] {
  return rows.map((row) => row?.id);
}

/** Without one of these, a line would still be valid, and do something else. */
const LINE_KEYS = ["_patch", "_upsert", "_delete", "_if", "_revision"];

function linesOf(rows: object[]): string {
  for (const row of rows as Guards[]) {
    requireOwn(row, LINE_KEYS);
    requireSet(row?._if ?? []);
  }
  return rows.map(json).join("\n");
}

function json(value: unknown): string {
  return stringify(value, badRequest);
}

function badRequest(message: string): TidemarkError {
  return new TidemarkError("bad_request", message, false);
}

const CONDITIONS = ["eq", "in", "gt", "gte", "lt", "lte", "exists"];

/** JSON leaves out what an object inherits, such as a getter of its class. */
function requireOwn(object: object, keys: string[]): void {
  for (const key of keys) {
    if ((object as Fields)?.[key] !== undefined && !Object.keys(object).includes(key))
      throw badRequest(`${key} is inherited or hidden. Pass it in a plain object`);
  }
}

/** JSON leaves out a condition that is `undefined`, and a change would then take more rows. */
function requireSet(filter: object): void {
  requireOwn(filter, CONDITIONS);
  for (const [key, value] of Object.entries(filter)) {
    if (value === undefined && CONDITIONS.includes(key)) {
      const why = "Leave it out if the change is to go without that condition";
      throw badRequest(`filter: ${key} is undefined. ${why}`);
    }
    if (typeof value === "object" && value !== null) requireSet(value);
  }
}

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const LAUNCHER = fileURLToPath(new URL("../../../../tidemark", import.meta.url));

export interface Process {
  role: string;
  id: string;
  pid: number;
  url: string;
}

export interface Cluster {
  nodes: Process[];
  workers: Process[];
  coordinators: Process[];
  dir: string;
  /** What the `tidemark` command prints for this cluster, whether or not it succeeds. */
  cli(...args: string[]): Promise<string>;
  stop(): Promise<void>;
}

/** Runs `tidemark up` in a temporary folder, on a free port. */
export async function startCluster(
  nodes: number,
  memory: string,
  ...more: string[]
): Promise<Cluster> {
  const dir = await mkdtemp(join(tmpdir(), "tidemark-"));
  const flags = ["--dir", dir, "--port", "0", "--nodes", `${nodes}`, "--memory", memory];
  const up = spawn(LAUNCHER, ["up", ...flags, ...more], { stdio: ["ignore", "ignore", "inherit"] });
  const exited = once(up, "exit");
  const file = join(dir, "cluster.json");
  while (!existsSync(file)) {
    if (up.exitCode !== null) throw new Error(`tidemark up exited with ${up.exitCode}; see ${dir}`);
    await sleep(100);
  }
  const { processes } = JSON.parse(await readFile(file, "utf8")) as { processes: Process[] };
  const url = processes.find((each) => each.role === "node")?.url ?? "";
  return {
    nodes: processes.filter((each) => each.role === "node"),
    workers: processes.filter((each) => each.role === "worker"),
    coordinators: processes.filter((each) => each.role === "coordinator"),
    dir,
    cli: (...args) =>
      new Promise((resolve) =>
        execFile(LAUNCHER, [...args, "--url", url], (_, out, err) => resolve(out + err)),
      ),
    async stop() {
      up.kill("SIGTERM");
      await exited;
      await rm(dir, { recursive: true });
    },
  };
}

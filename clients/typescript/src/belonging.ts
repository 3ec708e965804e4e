/**
 * Which cluster a client belongs to. An address may pass to another cluster, so each request names
 * the one that answered first. The client moves to another, as after a restore, only when most of
 * its addresses have passed to that one and none of the rest answers.
 */
export class Belonging {
  cluster: string | undefined;
  /** The addresses that last failed, each with the names of the cluster that it refused for. */
  readonly #lost = new Map<string, string[]>();

  constructor(private readonly addresses: number) {}

  answered(url: string, named: string | undefined, cluster: string | null): void {
    this.#lost.delete(url);
    if (cluster !== null && named === this.cluster) this.cluster = cluster;
  }

  failed(url: string, named: string | undefined, stranger: string | null = null): void {
    if (named !== this.cluster) return;
    this.#lost.set(url, stranger?.split(" ") ?? []);
    if (this.#lost.size < this.addresses) return;
    const votes = [...this.#lost.values()].flat();
    const most = votes.find((name) => 2 * votes.filter((n) => n === name).length > this.addresses);
    if (most !== undefined) {
      this.cluster = most;
      this.#lost.clear();
    }
  }
}

/**
 * The newest version seen of one collection, which a search carries. After a create or drop, a
 * search carries none and is confirmed by the coordinators, so that it cannot land on a dropped
 * predecessor.
 */
export class SeenVersion {
  newest = 0;
  #doubt: object | undefined;

  redefined(): void {
    this.#doubt = {};
  }

  /** Only a node knows if a later page is pinned, and so says nothing of what is current. */
  async search<Answer extends { version: number }>(
    asked: number,
    laterPage: boolean,
    send: (floor: number) => Promise<Answer>,
  ): Promise<Answer> {
    const before = this.newest;
    const doubt = this.#doubt;
    const floor = doubt && asked === 0 ? asked : Math.max(asked, before);
    const answer = await send(floor);
    if (floor === 0 && !laterPage) {
      if (this.#doubt === doubt) this.#doubt = undefined;
      // Only a cluster that was made anew confirms an older one.
      if (answer.version < before) this.newest = 0;
    }
    this.newest = Math.max(this.newest, answer.version);
    return answer;
  }
}

/** One writer's idempotency keys, which tell the cluster which receipts it no longer needs. */
export class KeySequence {
  /** Drawn at the first write, since some runtimes give no random numbers while a module loads. */
  #writer: string | undefined;
  #next = 0;
  /** In rising order. */
  readonly #open = new Set<number>();

  /** Gives a call the key for all its attempts, which must not be sent once it has ended. */
  async withKey<T>(call: (key: string) => Promise<T>): Promise<T> {
    const number = this.#next++;
    const [firstOpen] = this.#open.add(number);
    this.#writer ??= draw();
    try {
      return await call(`tidemark-seq:${this.#writer}:${number}:${firstOpen}:${draw()}`);
    } catch (error) {
      // The cause may be that a clone of this process has run ahead under the old name.
      this.#writer = undefined;
      throw error;
    } finally {
      this.#open.delete(number);
    }
  }
}

function draw(): string {
  return crypto.randomUUID().replaceAll("-", "").slice(-16);
}

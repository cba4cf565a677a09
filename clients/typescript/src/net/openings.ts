import { CatenaError } from "../error.js";
import { pause } from "./pause.js";

/** A feed that waits for a shard must leave the calls to sound ones most of their time. */
const shareOfCall = 0.2;

/**
 * Puts a client's calls after the start of each feed from now that was asked for before them.
 * The node picks that start when it gets the request, which is after `changes` has returned.
 */
export class Openings {
  /** The openings that calls wait for, each with the function that lets them go. */
  readonly #holds = new Map<Promise<void>, () => void>();

  get holdCalls(): boolean {
    return this.#holds.size > 0;
  }

  async open<T>(fetch: () => Promise<T>): Promise<T> {
    let release = (): void => undefined;
    const hold = new Promise<void>((resolve) => (release = resolve));
    this.#holds.set(hold, release);
    try {
      const first = await fetch();
      if (this.#holds.has(hold)) return first;
      const message = "the feed was slow to open, and later calls have gone ahead of its start";
      throw new CatenaError("RETRYABLE", message, { reason: "DEADLINE" });
    } finally {
      this.#release(hold);
    }
  }

  async wait(deadline: number): Promise<void> {
    const earlier = [...this.#holds.keys()];
    await Promise.race([Promise.all(earlier), pause(Math.max(shareOfCall * (deadline - performance.now()), 0))]);
    for (const hold of earlier) this.#release(hold);
  }

  #release(hold: Promise<void>): void {
    this.#holds.get(hold)?.();
    this.#holds.delete(hold);
  }
}

import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { CatenaError } from "../error.js";
import { pause } from "./pause.js";

/** A feed that waits for a shard must leave the calls to sound ones most of their time. */
const shareOfCall = 0.2;
/** No call goes ahead of a feed that is younger, or beside hasty calls none would ever open. */
const leastHoldMs = 1000;

interface Hold {
  readonly release: () => void;
  readonly firmUntil: number;
  /** Every call that names the feed's partition has these bytes. Another that has them only waits for nothing. */
  readonly mark: Buffer;
}

function markOf(partition: unknown): Buffer {
  return Buffer.from(typeof partition === "string" ? new BinaryWriter().string(partition).finish() : []);
}

/**
 * Puts a client's calls after the start of each feed from now that was asked for before them.
 * The node picks that start when it gets the request, which is after `changes` has returned.
 */
export class Openings {
  /** The openings that calls wait for. */
  readonly #holds = new Map<Promise<void>, Hold>();

  get holdCalls(): boolean {
    return this.#holds.size > 0;
  }

  async open<T>(fetch: () => Promise<T>, partition?: unknown): Promise<T> {
    let release = (): void => undefined;
    const hold = new Promise<void>((resolve) => (release = resolve));
    this.#holds.set(hold, { release, firmUntil: performance.now() + leastHoldMs, mark: markOf(partition) });
    try {
      const first = await fetch();
      if (this.#holds.has(hold)) return first;
      const message = "the feed was slow to open, and later calls have gone ahead of its start";
      throw new CatenaError("RETRYABLE", message, { reason: "DEADLINE" });
    } finally {
      this.#release(hold);
    }
  }

  async wait(deadline: number, call: Uint8Array): Promise<void> {
    const [now, bytes] = [performance.now(), Buffer.from(call.buffer, call.byteOffset, call.length)];
    const earlier = [...this.#holds].filter(([, { mark }]) => bytes.includes(mark));
    const ms = Math.max(shareOfCall * (deadline - now), ...earlier.map(([, { firmUntil }]) => firmUntil - now), 0);
    await Promise.race([Promise.all(earlier.map(([hold]) => hold)), pause(ms)]);
    for (const [hold] of earlier) this.#release(hold);
  }

  #release(hold: Promise<void>): void {
    this.#holds.get(hold)?.release();
    this.#holds.delete(hold);
  }
}

import { randomUUID } from "node:crypto";
import { isDeepStrictEqual } from "node:util";
import { checkOptions } from "./input.js";

/** Makes a write take effect once, however often and from wherever it is sent. It is unique within a partition, and can be stored as JSON. */
export type RequestId = { readonly name: string; readonly keepMs?: number } | { readonly uuid: string };

/** An ID of your choice, such as "order-8812", of 1 to 128 bytes. The cluster remembers it for good, or for `keepMs` after its outcome and a second at least. A call with it ends within that time. */
export function namedId(name: string, options: { keepMs?: number } = {}): RequestId {
  const { keepMs } = checkOptions("a named ID", options, ["keepMs"]);
  return keepMs === undefined ? { name } : { name, keepMs };
}

/** Whether the cluster takes them for one ID. Another keep makes no other. */
export function isSame(one: RequestId, other: RequestId): boolean {
  return isDeepStrictEqual({ ...one, keepMs: 0 }, { ...other, keepMs: 0 });
}

/** For how long a call with this ID may go on. */
export function limitMs(id: RequestId): number {
  return "keepMs" in id ? Math.max(id.keepMs, 1000) : Infinity;
}

/** Draws a UUID of version 7, which the cluster remembers for its `--id-window`. */
export function newExpiringId(): RequestId {
  const now = Date.now();
  // Versions 4 and 7 are alike behind the digit of the version.
  return { uuid: `${hex(Math.floor(now / 0x10000), 8)}-${hex(now & 0xffff, 4)}-7${randomUUID().slice(15)}` };
}

function hex(n: number, digits: number): string {
  return n.toString(16).padStart(digits, "0");
}

/** What all attempts of one call share. */
export class Attempts {
  /** When the call began. It must stay once a write with it may have arrived. */
  beganAt = Date.now();
  /** A write may have arrived whose outcome is not known. */
  inDoubt = false;
  /** A write has met the ID's outcome, or its end. */
  answered = false;
  /** The call has taken a beginning that a shard offered. With a second it could pass the fence that was set for it. */
  moved = false;
  /** How many are under way. */
  running = 0;
  readonly #started = performance.now();

  /** After an hour a shard cannot tell a repeat that has waited from a new call whose clock is behind. */
  get isYoung(): boolean {
    return performance.now() - this.#started < 30 * 60_000;
  }
}

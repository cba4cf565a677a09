import { isUtf8 } from "node:buffer";
import { inspect } from "node:util";
import type { Condition } from "./condition.js";
import { invalid } from "./error.js";
import { rangeOptions, type Bytes, type Range } from "./input.js";

export interface Scan extends Range {
  /** The most keys to return. Without it, or with 0, there is no limit. */
  limit?: number;
  /** Goes from the last key down. */
  reverse?: boolean;
}

export const scanOptions = [...rangeOptions, "limit", "reverse"];

/** A key of any partition. */
export interface Place {
  partition: string;
  key: Bytes;
}

/** Gets and scans, which one snapshot answers. */
export interface Query {
  get?: readonly (Bytes | Place)[];
  /** With `count`, a page has no items. It can cover 8 MiB of key names. */
  scan?: readonly (Scan & { count?: boolean; partition?: string })[];
  /** Conditions that revalidate earlier reads. */
  guards?: readonly Condition[];
  /** Says that the caller goes on from each page's `next`. Otherwise a page has its whole range or its limit, or the read is `INVALID`. */
  paged?: boolean;
}

export interface Snapshot {
  /** The newest commit of the shard that has the read's own partition. */
  readonly version: bigint;
  /** One for each get. */
  readonly items: Item[];
  /** One for each scan. */
  readonly pages: Page[];
}

export interface Page {
  readonly items: Item[];
  /** The number of keys that it covers. */
  readonly count: number;
  /** The `start` of the next page, or after a reverse scan its `end`, if there is one. */
  readonly next: Uint8Array | undefined;
  /** The condition that the page is still true. It is about the page's partition, wherever it is added. */
  readonly guard: Condition;
}

export type Content = Buffer | bigint | undefined;

const utf8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** What a key holds. A getter throws a `TypeError` if that is of another kind than it returns. */
export class Value {
  /** Bytes, a counter, or nothing for a missing key. */
  readonly content: Content;
  /** It is 0 for a missing key. */
  readonly version: bigint;
  /** When the key expires, if it does. */
  readonly expiresAt: Date | undefined;

  constructor(content: Content, version: bigint, expiresAt?: Date) {
    this.content = content;
    this.version = version;
    this.expiresAt = expiresAt;
  }

  get exists(): boolean {
    return this.content !== undefined;
  }

  /** A missing counter is 0. */
  get counter(): bigint {
    if (typeof this.content === "object") throw new TypeError("the key holds bytes, not a counter");
    return this.content ?? 0n;
  }

  get bytes(): Buffer | undefined {
    if (typeof this.content === "bigint") throw new TypeError("the key holds a counter, not bytes");
    return this.content;
  }

  /** The bytes, which must be UTF-8. */
  get text(): string | undefined {
    return this.bytes && utf8.decode(this.bytes);
  }

  /** Makes `console.log` show text as text. */
  [inspect.custom](): object {
    const fields: [string, unknown][] = Object.entries(this);
    const readable = (field: unknown) => (Buffer.isBuffer(field) && isUtf8(field) ? field.toString() : field);
    return Object.fromEntries(fields.map(([name, field]) => [name === "keyBytes" ? "key" : name, readable(field)]));
  }
}

/** A key as a read found it. */
export class Item extends Value {
  readonly keyBytes: Buffer;

  constructor(keyBytes: Buffer, content: Content, version: bigint, expiresAt?: Date) {
    super(content, version, expiresAt);
    this.keyBytes = keyBytes;
  }

  /** The key, which must be UTF-8. */
  get key(): string {
    return utf8.decode(this.keyBytes);
  }
}

/** The answer to a query's only get or scan. */
export function only<T>([answer]: readonly T[]): T {
  if (answer === undefined) throw new Error("the node's reply lacks an answer");
  return answer;
}

/** The limit of a scan that may take many pages. */
export function keysWanted({ limit = 0 }: Scan): number {
  if (limit >>> 0 !== limit) throw invalid(`the limit ${limit} is no whole number of 32 bits`);
  return limit || Infinity;
}

/** Throws if a page ends before both its range and its limit. */
export function checkWhole(limits: readonly number[], pages: readonly Page[]): void {
  for (const [i, { next, count }] of pages.entries()) {
    if (!next || count === limits[i]) continue;
    const advice = "use the client's scanAll, browse or count, or set paged and go on from each page's next";
    throw invalid(`scan ${i} is cut short after ${count} keys, since one read can cover no more; ${advice}`);
  }
}

/** Parts a scan at a page's `next`. */
export function cut(scan: Scan, next: Uint8Array): { covered: Scan; rest: Scan } {
  const [below, above] = [
    { ...scan, end: next },
    { ...scan, start: next },
  ];
  return scan.reverse ? { covered: above, rest: below } : { covered: below, rest: above };
}

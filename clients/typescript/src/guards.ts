import type { Condition } from "./condition.js";
import { rawKey } from "./order.js";
import type { Page } from "./query.js";

const maxOperations = 1000;
/** The condition of a range fails if its keys are longer than this together. */
const maxKeyBytes = 8 << 20;

type RangeGuard = Extract<Condition, { kind: "rangeIs" }>;

interface Span {
  readonly guard: RangeGuard;
  readonly keyBytes: number;
}

/** A digest is two sums over the keys, so that of two ranges is the sum of theirs. */
function joined({ guard: first, keyBytes: before }: Span, { guard: next, keyBytes }: Span): Span | undefined {
  const isEmpty = ({ start, end }: RangeGuard) => end.length > 0 && Buffer.compare(start, end) >= 0;
  if (first.end.length === 0 || isEmpty(first) || isEmpty(next) || before + keyBytes > maxKeyBytes) return undefined;
  const [digest, other] = [Buffer.from(first.digest), Buffer.from(next.digest)];
  for (const at of [0, 8])
    digest.writeBigUInt64BE(BigInt.asUintN(64, digest.readBigUInt64BE(at) + other.readBigUInt64BE(at)), at);
  return { guard: { ...first, end: next.end, digest }, keyBytes: before + keyBytes };
}

/** The guards for all that a run has read. Each names its partition. */
export class Guards {
  readonly partitions = new Set<string>();
  readonly #keys: Condition[] = [];
  #spans: Span[] = [];

  addKey(partition: string, guard: Condition): void {
    this.partitions.add(partition);
    this.#keys.push({ ...guard, partition });
  }

  addPage(partition: string, { guard, items, count }: Page): void {
    this.partitions.add(partition);
    // A count does not tell how long its keys are.
    const keyBytes = count === items.length ? items.reduce((sum, item) => sum + item.keyBytes.length, 0) : maxKeyBytes;
    this.#spans.push({ guard: { ...(guard as RangeGuard), partition }, keyBytes });
  }

  /** Adjoining pages are joined only if the request has no room otherwise, since a node sums each guard that is new to it. */
  beside(operations: number): Condition[] {
    if (operations + this.#keys.length + this.#spans.length > maxOperations) this.#join();
    return this.#keys.concat(this.#spans.map((span) => span.guard));
  }

  #join(): void {
    const spans = this.#spans.sort((a, b) => Buffer.compare(a.guard.start, b.guard.start));
    this.#spans = [];
    // Spans may overlap, so the one that another adjoins need not be the last.
    const endingAt = new Map<string, number>();
    for (const span of spans) {
      const at = (bound: Uint8Array) => JSON.stringify([span.guard.partition, rawKey(bound)]);
      const i = endingAt.get(at(span.guard.start)) ?? this.#spans.length;
      endingAt.delete(at(span.guard.start));
      const both = this.#spans[i] && joined(this.#spans[i], span);
      if (both) this.#spans[i] = both;
      endingAt.set(at(span.guard.end), both ? i : this.#spans.push(span) - 1);
    }
  }
}

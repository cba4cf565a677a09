import type { Condition } from "./condition.js";
import { checkAmount, toBuffer } from "./input.js";
import { rawKey, type RawKey } from "./order.js";
import type { Content } from "./query.js";
import type { Operation } from "./txn.js";

/** How a run's changes make a key's content: from the stored key `from` or else from `written`, and then by adding. */
export interface Origin {
  readonly from?: { readonly partition: string; readonly key: RawKey };
  readonly written?: Content;
  readonly added?: bigint;
}

/** What a run's changes do to the keys of one partition. It takes each to succeed, since the commit is refused otherwise. */
export class Overlay {
  readonly changed = new Map<RawKey, Origin>();
  readonly #deletedPrefixes: RawKey[] = [];

  readonly #partition: string;

  constructor(partition: string) {
    this.#partition = partition;
  }

  originOf(key: RawKey): Origin {
    return (
      this.changed.get(key) ??
      (this.#deletedPrefixes.some((prefix) => key.startsWith(prefix)) ? {} : { from: { partition: this.#partition, key } })
    );
  }

  /** Reports whether the changes leave a key missing, whatever is stored. */
  lacks(key: RawKey): boolean {
    return Object.keys(this.originOf(key)).length === 0;
  }

  /** `target` is the overlay into which a move goes. */
  apply(op: Operation, target: Overlay): void {
    switch (op.kind) {
      case "put":
        this.changed.set(rawKey(op.key), { written: toBuffer("value", op.value) });
        break;
      case "setCounter":
        this.changed.set(rawKey(op.key), { written: checkAmount("amount", op.amount) });
        break;
      case "add":
      case "credit":
      case "spend": {
        const [before, amount] = [this.originOf(rawKey(op.key)), checkAmount("amount", op.amount)];
        this.changed.set(rawKey(op.key), { ...before, added: (before.added ?? 0n) + (op.kind === "spend" ? -amount : amount) });
        break;
      }
      case "renewMs":
      case "expireAtMs":
      case "persist":
        this.changed.set(rawKey(op.key), this.originOf(rawKey(op.key)));
        break;
      case "move":
        target.changed.set(rawKey(op.to), this.originOf(rawKey(op.key)));
        this.changed.set(rawKey(op.key), {});
        break;
      case "delete":
        this.changed.set(rawKey(op.key), {});
        break;
      case "deletePrefix":
        this.#deleteUnder(rawKey(op.prefix));
        break;
      case "clearPartition":
        this.#deleteUnder(rawKey(""));
        break;
      default:
        op satisfies Condition | { kind: "get" };
    }
  }

  #deleteUnder(prefix: RawKey): void {
    this.#deletedPrefixes.push(prefix);
    for (const key of this.changed.keys()) if (key.startsWith(prefix)) this.changed.delete(key);
  }
}

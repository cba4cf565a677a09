import type { Condition, Placed } from "./condition.js";
import { Attempts, isSame, newExpiringId, type RequestId } from "./id.js";
import { copyOf, copyOfOptions, type Amount, type Bytes } from "./input.js";
import type { Value } from "./query.js";

/** What the result of an add must respect. */
export interface Bounds {
  floor?: Amount;
  ceiling?: Amount;
}

/** How long a key lasts, from its commit and on the cluster's clocks. */
export interface Lifetime {
  ttlMs: Amount;
}

export const boundOptions = ["floor", "ceiling"];
export const lifetimeOptions = ["ttlMs"];

export type Change = Readonly<
  | { kind: "put"; key: Bytes; value: Bytes; lifetime?: Lifetime }
  | { kind: "renewMs" | "expireAtMs"; key: Bytes; amount: Amount }
  | { kind: "setCounter" | "spend" | "credit"; key: Bytes; amount: Amount }
  | { kind: "add"; key: Bytes; amount: Amount; bounds: Bounds }
  | { kind: "delete" | "persist"; key: Bytes }
  | { kind: "deletePrefix"; prefix: Bytes }
  | { kind: "clearPartition" }
  | { kind: "move"; key: Bytes; to: Bytes; toPartition?: string }
>;

export type Operation = Placed & (Change | Condition | { readonly kind: "get"; readonly key: Bytes });

/** A write that was applied. */
export interface Result {
  readonly id: RequestId;
  /** The version of each key that it wrote in its home. */
  readonly version: bigint;
  /** The new value for each `add`, `spend` and `setCounter`, in order. */
  readonly counters: readonly bigint[];
  /** The result of each `get`, in order. */
  readonly values: readonly Value[];
  /** Whether an earlier attempt, from this client or another, did the work. */
  readonly replay: boolean;
}

/** The operations that a `Txn` and a `Run` have in common. A bad argument makes the commit `INVALID`. */
export abstract class Operations {
  protected abstract append(op: Operation): this;

  /** With a lifetime, the key expires. Adds and moves keep a key's deadline; `setCounter` and a put without one clear it. */
  put(key: Bytes, value: Bytes, lifetime?: Lifetime): this {
    const op = { kind: "put", key: copyOf(key), value: copyOf(value) } as const;
    return this.append(lifetime === undefined ? op : { ...op, lifetime: copyOfOptions(lifetime, lifetimeOptions) });
  }

  /** Makes a key expire after a lifetime, whether or not it had a deadline. It is refused if the key is missing. */
  renew(key: Bytes, lifetime: Lifetime): this {
    return this.append({ kind: "renewMs", key: copyOf(key), amount: { ...lifetime }.ttlMs });
  }

  /** `renew` with a deadline, which may have passed. */
  expireAt(key: Bytes, deadline: Date): this {
    return this.append({ kind: "expireAtMs", key: copyOf(key), amount: Number(deadline) });
  }

  /** `renew` with no deadline. */
  persist(key: Bytes): this {
    return this.append({ kind: "persist", key: copyOf(key) });
  }

  setCounter(key: Bytes, amount: Amount): this {
    return this.append({ kind: "setCounter", key: copyOf(key), amount });
  }

  /** Adds to a counter. A missing one is 0. There is no floor unless you give one, so take payments with `spend`. */
  add(key: Bytes, amount: Amount, bounds: Bounds = {}): this {
    return this.append({ kind: "add", key: copyOf(key), amount, bounds: copyOfOptions(bounds, boundOptions) });
  }

  /** Takes from a counter, and is refused if that would leave less than 0. A negative amount is invalid. */
  spend(key: Bytes, amount: Amount): this {
    return this.append({ kind: "spend", key: copyOf(key), amount });
  }

  /** An add with no bounds and no result, so commits over several partitions that credit one counter do not wait for each other. */
  credit(key: Bytes, amount: Amount): this {
    return this.append({ kind: "credit", key: copyOf(key), amount });
  }

  delete(key: Bytes): this {
    return this.append({ kind: "delete", key: copyOf(key) });
  }

  /** The prefix may not be empty. */
  deletePrefix(prefix: Bytes): this {
    return this.append({ kind: "deletePrefix", prefix: copyOf(prefix) });
  }

  /** Deletes every key of the partition. Its request IDs stay. */
  clearPartition(): this {
    return this.append({ kind: "clearPartition" });
  }

  /** Renames a key, and is refused if `from` is missing or `to` exists. */
  move(from: Bytes, to: Bytes): this {
    return this.append({ kind: "move", key: copyOf(from), to: copyOf(to) });
  }

  /** A move to a key of another partition. No later operation may name that key, or a range with it. */
  moveTo(from: Bytes, partition: string, to: Bytes): this {
    return this.append({ kind: "move", key: copyOf(from), to: copyOf(to), toPartition: partition });
  }

  /** Adds rules of the trade. One that fails is a refusal, which is final for the ID. */
  require(...conditions: Condition[]): this {
    for (const condition of conditions) this.append(condition);
    return this;
  }
}

/** The key of a method that is for the client alone. */
export const nextAttempts = Symbol("nextAttempts");

/** Operations, which run in order, all or none. It is one request with one ID, so committing it again replays its outcome. */
export class Txn extends Operations {
  /** The home, to which the ID belongs. */
  readonly partition: string;
  // The box tells an ID that was never given from one that was given as undefined, which is invalid.
  #whole: { ops: Operation[]; guards: Condition[]; given?: { id: RequestId; attempts?: Attempts } } = { ops: [], guards: [] };
  #guest: Placed | undefined;

  constructor(partition: string) {
    super();
    this.partition = partition;
  }

  get ops(): Operation[] {
    return this.#whole.ops;
  }

  get guards(): Condition[] {
    return this.#whole.guards;
  }

  /** The same transaction, such that what is added through the result is in another partition. This one stays in its own. */
  in(partition: string): Txn {
    const guest = new Txn(this.partition);
    [guest.#whole, guest.#guest] = [this.#whole, { partition }];
    return guest;
  }

  /** The request ID. Without `withId`, an expiring one is drawn when it is first needed. */
  get id(): RequestId {
    return (this.#whole.given ??= { id: newExpiringId() }).id;
  }

  withId(id: RequestId): this {
    const whole = this.#whole;
    whole.given = whole.given && isSame(whole.given.id, id) ? { ...whole.given, id } : { id };
    return this;
  }

  /** All commits under one ID, by any client, are attempts of one call. */
  [nextAttempts](): Attempts {
    const given = (this.#whole.given ??= { id: newExpiringId() });
    return (given.attempts ??= new Attempts());
  }

  /** Asks for a key's value, as the operations before it leave it. The gets of a commit may return 4 KiB. */
  get(key: Bytes): this {
    return this.append({ kind: "get", key: copyOf(key) });
  }

  /** Adds conditions that revalidate earlier reads. One that fails is a conflict, and the ID stays free. */
  guard(...conditions: Condition[]): this {
    for (const condition of conditions) this.guards.push(this.#placed(condition));
    return this;
  }

  protected append(op: Operation): this {
    this.ops.push(this.#placed(op));
    return this;
  }

  #placed<T extends Operation>(op: T): T {
    return this.#guest ? { ...this.#guest, ...op } : op;
  }
}

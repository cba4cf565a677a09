import { asValue, type CatenaError } from "./error.js";
import { checkOptions, copyOf, copyOfOptions, rangeOptions, type Bytes, type Range } from "./input.js";
import { rawKey } from "./order.js";
import { only, scanOptions, type Item, type Scan } from "./query.js";
import { Operations, type Operation } from "./txn.js";
import type { View } from "./view.js";

/**
 * One run of an update's function. Its reads see one state with the run's earlier changes on top, in which a changed key has
 * version 0. Its changes are sent when the function returns. After a read has failed, the run cannot commit.
 */
export interface Run extends Operations {
  /** The same run, such that the reads and changes made through the result are in another partition. This one stays in its own. */
  in(partition: string): Run;
  get(key: Bytes): Promise<Item>;
  /** Reads several keys in one round trip. */
  getMany<const Keys extends readonly Bytes[]>(keys: Keys): Promise<{ -readonly [I in keyof Keys]: Item }>;
  /** The run conflicts if a key is added, changed or removed in the part of the range that it has read. */
  scan(scan?: Scan): Promise<Item[]>;
}

/** A run as seen from one partition. */
export class RunPart extends Operations implements Run {
  readonly #run: OpenRun;
  readonly #partition: string;

  constructor(run: OpenRun, partition: string) {
    super();
    this.#run = run;
    this.#partition = partition;
  }

  in(partition: string): Run {
    return new RunPart(this.#run, partition);
  }

  get(key: Bytes): Promise<Item> {
    const own = copyOf(key);
    return this.#run.inTurn(async (view) => only(await view.get(this.#partition, [rawKey(own)])));
  }

  getMany<const Keys extends readonly Bytes[]>(keys: Keys) {
    const own = keys.map(copyOf);
    return this.#run.inTurn((view) => view.get(this.#partition, own.map(rawKey))) as Promise<{
      -readonly [I in keyof Keys]: Item;
    }>;
  }

  scan(scan: Scan = {}): Promise<Item[]> {
    const own = copyOfOptions(scan, scanOptions);
    return this.#run.inTurn((view) => view.scan(this.#partition, checkOptions("a scan", own, scanOptions)));
  }

  countStored(range: Range): Promise<number> {
    return this.#run.inTurn((view) => view.countStored(this.#partition, checkOptions("a count", range, rangeOptions)));
  }

  protected append(op: Operation): this {
    this.#run.append({ partition: this.#partition, ...op });
    return this;
  }
}

/** What the partitions of a run have in common. */
export class OpenRun {
  readonly ops: Operation[] = [];
  /** That of the first read to fail. */
  failure: CatenaError | undefined;
  readonly #view: View;
  /** So many of the operations are in the view. */
  #shown = 0;
  #reads: Promise<unknown> = Promise.resolve();
  #ended = false;

  constructor(view: View) {
    this.#view = view;
  }

  /** Waits for the reads that the function has left behind. */
  async end(): Promise<void> {
    this.#ended = true;
    await this.#reads;
  }

  append(op: Operation): void {
    this.#checkOpen();
    this.ops.push(op);
  }

  #checkOpen(): void {
    if (this.#ended) throw new Error("the run is used after its function has returned; an await is missing");
  }

  /** Reads that are started together, as by `Promise.all`, run one after another. Side by side they could see two states. */
  inTurn<T>(read: (view: View) => Promise<T>): Promise<T> {
    this.#checkOpen();
    const earlier = this.ops.slice(this.#shown);
    this.#shown = this.ops.length;
    const result = this.#reads.then(async () => {
      if (this.failure) throw this.failure;
      try {
        for (const op of earlier) this.#view.apply(op);
        return await read(this.#view);
      } catch (error) {
        throw (this.failure = asValue(error));
      }
    });
    this.#reads = result.catch(() => undefined);
    return result;
  }
}

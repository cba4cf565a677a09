import { Calls } from "./calls.js";
import { batchOf, feedOptions, requestFor, type Batch, type FeedOptions, type Start } from "./changes.js";
import { invalid } from "./error.js";
import { newExpiringId, type RequestId } from "./id.js";
import { checkOptions, type Bytes, type Range } from "./input.js";
import { Dialer, type TlsFiles } from "./net/dialer.js";
import { Directory } from "./net/directory.js";
import { Dispatcher } from "./net/dispatcher.js";
import { follow } from "./net/follow.js";
import { cut, keysWanted, only, scanOptions, type Item, type Query, type Scan, type Snapshot } from "./query.js";
import { nextAttempts, type Result, type Txn } from "./txn.js";
import { Update, type UpdateFunction } from "./update.js";

export interface Options {
  /** Talk only to the cluster with this ID, which `catena status` shows. Set it in production. */
  clusterId?: string;
  /** How long a call keeps trying: 10,000 by default. */
  timeoutMs?: number;
  /** Turns mutual TLS on. */
  tls?: TlsFiles | undefined;
}

export interface CallOptions {
  /** Takes the place of the client's. */
  timeoutMs?: number | undefined;
  /** Ends the call, as `UNKNOWN` if a write may have arrived. */
  signal?: AbortSignal | undefined;
}

const callOptions = ["timeoutMs", "signal"];
/** How many keys `browse` asks for at a time. */
const browsePage = 1000;
const maxTimeoutMs = 24 * 3600 * 1000;

function checkTimeout(ms: number): number {
  if (Number.isFinite(ms) && ms > 0 && ms <= maxTimeoutMs) return ms;
  throw invalid(`timeoutMs is ${ms}; it must be above 0, and at most a day`);
}

/** One client serves a whole process. It connects when it is first used, and an idle one does not keep the process alive. */
export class Client {
  readonly #directory: Directory;
  readonly #dispatcher: Dispatcher;
  readonly #timeoutMs: number;
  readonly #closed = new AbortController();

  /** `addresses` has HOST:PORT of any node, or of several with commas. The client learns the others. */
  constructor(addresses: string, options: Options = {}) {
    checkOptions("a client", options, ["clusterId"], ["timeoutMs", "tls"]);
    if (options.clusterId === "") throw invalid("clusterId is empty");
    this.#timeoutMs = checkTimeout(options.timeoutMs ?? 10_000);
    this.#directory = new Directory(new Dialer(options.tls), addresses, options.clusterId);
    this.#dispatcher = new Dispatcher(this.#directory);
  }

  /** The ID of the client's cluster, once it knows it. */
  get clusterId(): string | undefined {
    return this.#directory.clusterId;
  }

  /** Runs a transaction. Any outcome but applied is a `CatenaError`. After `UNKNOWN`, commit the same `Txn` again, or resolve its ID. */
  async commit(txn: Txn, options?: CallOptions): Promise<Result> {
    return await this.#calls(options).commit(txn, txn[nextAttempts]());
  }

  /** Ends as the ID's commit did, or else cancels the ID for good and rejects with the reason `CANCELLED`. After `UNKNOWN`, call it again. */
  async resolve(partition: string, id: RequestId, options?: CallOptions): Promise<Result> {
    return await this.#calls(options).resolve(partition, id);
  }

  /** A resolve that cancels nothing. An ID without an outcome is `UNKNOWN` with the reason `NO_OUTCOME`, since its write may be on its way. */
  async peek(partition: string, id: RequestId, options?: CallOptions): Promise<Result> {
    return await this.#calls(options).resolve(partition, id, { peek: true });
  }

  /** Answers gets and scans from one linearizable snapshot. */
  async read(partition: string, query: Query, options?: CallOptions): Promise<Snapshot> {
    return await this.#calls(options).read(partition, query);
  }

  /** Reads one key. A missing key is no error. */
  async get(partition: string, key: Bytes, options?: CallOptions): Promise<Item> {
    return only((await this.read(partition, { get: [key] }, options)).items);
  }

  /** Yields a range in order, as it was at one moment. It reads all of it first, under the rules of `scanAll`. */
  async *scan(partition: string, scan: Scan = {}, options?: CallOptions): AsyncGenerator<Item, void, undefined> {
    yield* await this.scanAll(partition, scan, options);
  }

  /** Yields a range of any size, in order. Each page has a snapshot and a timeout of its own, so a key that is moved meanwhile may show twice or never. */
  async *browse(partition: string, scan: Scan = {}, options?: CallOptions): AsyncGenerator<Item, void, undefined> {
    for (let rest = checkOptions("a scan", scan, scanOptions), left = keysWanted(scan); left > 0;) {
      const { pages } = await this.read(
        partition,
        { scan: [{ ...rest, limit: Math.min(left, browsePage) }], paged: true },
        options,
      );
      const { items, next } = only(pages);
      yield* items;
      if (!next) return;
      [rest, left] = [cut(rest, next).rest, left - items.length];
    }
  }

  /** Returns a range as it was at one moment. It starts again if a part that it has read changes, and is a `CONFLICT` if that lasts until the deadline. */
  async scanAll(partition: string, scan: Scan = {}, options?: CallOptions): Promise<Item[]> {
    let items: Item[] = [];
    await this.update(partition, async (run) => void (items = await run.scan(scan)), options);
    return items;
  }

  /** Returns how many keys a range had at one moment, under the rules of `scanAll`. Its time grows with their number. */
  async count(partition: string, range: Range = {}, options?: CallOptions): Promise<number> {
    let count = 0;
    await new Update(this.#calls(options), partition, newExpiringId(), { shared: false }).loop(
      async (run) => (count = await run.countStored(range)),
    );
    return count;
  }

  /**
   * Runs `fn` as a serializable transaction, and again after each conflict. At most one run commits, so `fn` should have no
   * effects beyond its `Run`. If it throws, nothing is written and the update rejects with that. Any failure but `UNKNOWN`
   * means that no run can commit any more. If the result is a replay, the run that committed may not have been the last.
   */
  async update(partition: string, fn: UpdateFunction, options?: CallOptions): Promise<Result> {
    return await new Update(this.#calls(options), partition, newExpiringId(), { shared: false }).loop(fn);
  }

  /**
   * An update that any process can repeat. If the ID has an outcome, that is returned, whatever `fn` does now.
   * Otherwise an exception from `fn` cancels the ID, for as long as that is kept.
   */
  async updateWithId(partition: string, id: RequestId, fn: UpdateFunction, options?: CallOptions): Promise<Result> {
    return await new Update(this.#calls(options), partition, id, { shared: true }).loop(fn);
  }

  /**
   * Yields the change feed, with a batch about once a second while it is quiet, until the signal or `close` ends it.
   * It goes on through failures, and is `RETRYABLE` only if it gets nothing for the timeout.
   * A feed from now opens at once, and the client's later calls wait for that.
   */
  changes(from: Start, options: FeedOptions & CallOptions = {}): AsyncGenerator<Batch, void, undefined> {
    if (from !== "now") return this.#batches(from, options);
    const fetch = async (): Promise<Start> => {
      // The first response has only the start. No connection is kept, since the feed may never be iterated.
      for await (const { cursor } of this.#batches(from, options)) return { cursor };
      return from;
    };
    const opening = this.#dispatcher.openings.open(fetch, (options as FeedOptions | null)?.partition);
    // Its failure is told at the feed's first step.
    opening.catch(() => undefined);
    return this.#batches(opening, options);
  }

  /** Ends the connections and the calls in progress. */
  close(): void {
    this.#closed.abort();
    this.#dispatcher.close();
  }

  async *#batches(from: Start | Promise<Start>, options: FeedOptions & CallOptions): AsyncGenerator<Batch, void, undefined> {
    checkOptions("a feed", options, feedOptions, callOptions);
    const signal = AbortSignal.any([this.#closed.signal, ...(options.signal ? [options.signal] : [])]);
    const timeoutMs = checkTimeout(options.timeoutMs ?? this.#timeoutMs);
    let caughtUp = false;
    for await (const response of follow(this.#directory, requestFor(await from, options), timeoutMs, signal)) {
      yield batchOf(response, (caughtUp ||= response.caughtUp));
    }
  }

  #calls(options: CallOptions = {}): Calls {
    const { timeoutMs, signal } = checkOptions("a call", options, [], callOptions);
    // What is left of a budget may be nothing. The call then ends as at its deadline, which keeps a write's doubt.
    const ms = typeof timeoutMs === "number" && timeoutMs <= 0 ? 0 : checkTimeout(timeoutMs ?? this.#timeoutMs);
    return new Calls(this.#dispatcher, { deadline: performance.now() + ms, signal });
  }
}

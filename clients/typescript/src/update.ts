import { setTimeout as sleep } from "node:timers/promises";
import { types } from "node:util";
import type { Calls } from "./calls.js";
import { absent, exists, type Condition } from "./condition.js";
import { requestId } from "./encode.js";
import { asValue, CatenaError, invalid, isRecorded, lastAnswer, WrongClusterError } from "./error.js";
import { Attempts, type RequestId } from "./id.js";
import { OpenRun, RunPart, type Run } from "./run.js";
import type { Operation, Result } from "./txn.js";
import { View } from "./view.js";

/** It may be asynchronous. What it returns is ignored. */
export type UpdateFunction = (run: Run) => unknown;

// The wait before a rerun is random, below a bound that doubles from the time of a run.
// It stays within a few runs' time, or a call that has lost often would keep losing to newcomers.
const maxRerunRuns = 8;
const maxRerunWaitMs = 250;

/** A range with no keys in it, whose guard always holds. It lets a run that has decided to do nothing have that recorded. */
const always: Condition = { kind: "rangeIs", start: Uint8Array.of(0), end: Uint8Array.of(0), digest: new Uint8Array(16) };

const never = [exists("k"), absent("k")];

/** Whether the last attempt got an answer that a head gives only to an ID without an outcome. */
function foundIdFree(error: CatenaError): boolean {
  const { outcome, reason } = lastAnswer(error);
  return outcome === "CONFLICT" || reason === "FROZEN" || reason === "DISK_FULL";
}

/** The runs of one update. */
export class Update {
  readonly #calls: Calls;
  readonly #partition: string;
  readonly #id: RequestId;
  /** Other calls may have sent runs under the ID. */
  readonly #shared: boolean;
  readonly #attempts = new Attempts();
  /** The head has found the ID without an outcome since this call began. */
  #seenFree = false;
  /** What the update ends with at its deadline, once conflicts have taken most of its time. */
  #starved: CatenaError | undefined;

  constructor(calls: Calls, partition: string, id: RequestId, { shared }: { shared: boolean }) {
    // The function must not run under an ID that was left unset.
    requestId(id);
    this.#calls = calls;
    this.#partition = partition;
    this.#id = id;
    this.#shared = shared;
  }

  async loop(fn: (run: RunPart) => unknown): Promise<Result> {
    const { deadline } = this.#calls.limit;
    const halfway = (performance.now() + deadline) / 2;
    for (let runs = 1, bound = 0; ; runs++) {
      const began = performance.now();
      const ending = await this.#once(fn);
      if (!(ending instanceof CatenaError)) return ending;
      const now = performance.now();
      bound = Math.min(Math.max(2 * bound, now - began), maxRerunRuns * (now - began), maxRerunWaitMs);
      const wait = Math.random() * bound;
      if (now + wait >= halfway) {
        const message = `conflict: starved by writers, who changed what was read in each of ${runs} runs`;
        this.#starved = new CatenaError("CONFLICT", message, { reason: ending.reason, id: this.#id });
        if (now + wait >= deadline) return await this.#fail(this.#starved);
      }
      await sleep(wait);
    }
  }

  /** Makes one run. It returns a conflict, and throws any other failure. */
  async #once(fn: (run: RunPart) => unknown): Promise<Result | CatenaError> {
    const view = new View(this.#calls, this.#partition);
    const run = new OpenRun(view);
    let thrown: { error: unknown } | undefined;
    try {
      if (types.isGeneratorObject(await fn(new RunPart(run, this.#partition))))
        throw (run.failure ??= invalid("the update's function has returned a generator, whose code would never run"));
    } catch (error) {
      thrown = { error };
    }
    await run.end();
    // If every run lost in its reads, none would meet the ID's outcome, and the deadline leaves no time to ask.
    if (run.failure?.outcome === "CONFLICT") {
      const found = await this.#look();
      return found && !(found instanceof CatenaError) ? found : run.failure;
    }
    // The function did not get to decide, so the ID stays free for another try.
    if (run.failure) return await this.#fail(run.failure);
    const mayHaveOutcome = this.#attempts.inDoubt || this.#shared;
    if (thrown && mayHaveOutcome) return await this.#settle(thrown.error);
    if (thrown) throw thrown.error;
    if (run.ops.length > 0 || mayHaveOutcome) return await this.#commit(run.ops, view.guards.beside(run.ops.length));
    // The last read has revalidated all the others, so it is the transaction's place in the order.
    return { id: this.#id, version: view.version, counters: [], values: [], replay: false };
  }

  /** Returns a result, or a failure that is not recorded under the ID. It throws one that is. */
  async #send(ops: Operation[], guards: Condition[], { probe = false } = {}): Promise<Result | CatenaError> {
    const run = { partition: this.#partition, id: this.#id, ops, guards, update: true };
    const ending = await this.#calls.commit(run, this.#attempts, { probe }).catch(asValue);
    if (ending instanceof CatenaError) {
      if (isRecorded(ending)) throw ending;
      this.#seenFree ||= foundIdFree(ending);
    }
    return ending;
  }

  async #commit(ops: Operation[], guards: Condition[]): Promise<Result | CatenaError> {
    const ending = await this.#send(ops, ops.length + guards.length > 0 ? guards : [always]);
    if (!(ending instanceof CatenaError)) return ending;
    if (lastAnswer(ending).outcome === "CONFLICT") return lastAnswer(ending);
    if (ending.outcome === "UNKNOWN" || foundIdFree(ending)) throw ending;
    return await this.#fail(ending);
  }

  /** Asks for a shared ID's outcome, and leaves an ID without one free. The guards cannot both hold, and the head replays before it checks any. */
  async #look(): Promise<Result | CatenaError | undefined> {
    return this.#shared ? await this.#send([], never, { probe: true }) : undefined;
  }

  /**
   * The only way out for a failure that the ID's record had no part in. Such a failure says that
   * nothing has changed, so it stands only if no run has committed and none of this call's can.
   */
  async #fail(cause: CatenaError): Promise<Result> {
    // The deadline mostly falls within a run.
    const late = cause.outcome === "RETRYABLE" && cause.reason === "DEADLINE" && !this.#calls.limit.signal?.aborted;
    const failure = late ? (this.#starved ?? cause) : cause;
    if (this.#attempts.inDoubt) return await this.#settle(failure);
    const found = await this.#look();
    if (found && !(found instanceof CatenaError)) return found;
    if (!found || this.#seenFree) throw failure;
    // No request can be made with this partition, ID or certificate. With a better clock one can.
    if (found.outcome === "INVALID" && !(found instanceof WrongClusterError) && found.reason !== "CLOCK_AHEAD") throw found;
    const message = `the ID may have an outcome from another call, and this one could not find out; it ended as ${failure.message}`;
    throw new CatenaError("UNKNOWN", message, { reason: found.reason, id: this.#id, cause: found });
  }

  /** Throws the failure once it is sure that no run commits, or else ends as the ID did. */
  async #settle(failure: unknown): Promise<Result> {
    try {
      return await this.#calls.settle(this.#partition, this.#id, this.#attempts);
    } catch (error) {
      const { outcome, message, reason, replay, id } = asValue(error);
      if (reason !== "CANCELLED") throw error;
      // An earlier cancellation is the ID's outcome. A lost attempt of this call may have made it, so the failure stays in reach.
      throw this.#shared && replay ? new CatenaError(outcome, message, { reason, replay, id, cause: failure }) : failure;
    }
  }
}

import { errorOf } from "../decode.js";
import { CatenaError, isRecorded, type Reason } from "../error.js";
import * as pb from "../gen/catena/v1/catena_pb.js";
import type { RequestId } from "../id.js";
import { Unreachable } from "./contact.js";
import type { Directory } from "./directory.js";
import { Link, type Attempt } from "./link.js";
import { Openings } from "./openings.js";
import { pause } from "./pause.js";

const maxCallsInMessage = 1000;
/** A message takes no further call past this size, so the node works on one while the next is on its way. */
const messageTarget = 32 << 10;
/** Beyond so many bytes of calls in progress, a further one is turned away. Each counts with its objects. */
const maxHeld = 256 << 20;
const callOverhead = 1 << 10;
/** A node tries a call for so long before another gets it, since the first may be cut off. That doubles each time, for calls that are just slow. */
const firstPatienceMs = 2000;
const maxPatienceMs = 100_000;
const leastStayMs = 1000;
/** The node's answer at a deadline takes a moment to arrive, and can tell that nothing has happened. */
const lastWordMs = 100;
const firstPauseMs = 10;
const maxPauseMs = 500;

/** These wait for an operator, or answer a peek, so trying again is of no use. */
const lasting = [pb.Reason.DISK_FULL, pb.Reason.FROZEN, pb.Reason.NOT_RESTORED, pb.Reason.NO_OUTCOME];

/** When a call gives up. The deadline is a reading of `performance.now()`. */
export interface Limit {
  readonly deadline: number;
  readonly signal: AbortSignal | undefined;
}

export interface Request {
  body: Uint8Array;
  /** Only a write has one. */
  readonly id: RequestId | undefined;
  /** An attempt may have arrived whose outcome is not known. */
  inDoubt: boolean;
  /** The cluster has refused the time of the call's beginning, and would take this one. */
  beginAt?: number;
}

type Success = Exclude<pb.Answer["result"], { case: "failure" }>;

interface Call {
  readonly request: Request;
  readonly limit: Limit;
  readonly resolve: (answer: Success) => void;
  readonly reject: (error: CatenaError) => void;
  readonly timer: NodeJS.Timeout;
  /** The link on which an attempt awaits its answer. */
  link: Link<Call> | undefined;
  patienceMs: number;
  failures: number;
  firstFailedAt: number | undefined;
  lastFailure: string | undefined;
}

function pauseAfter(failures: number): number {
  return Math.random() * Math.min(firstPauseMs * 2 ** failures, maxPauseMs);
}

/** Sends calls in batches over one stream, and tries each again until its outcome is final or its time is up. */
export class Dispatcher {
  readonly openings = new Openings();
  readonly #directory: Directory;
  /** All calls in progress, and those of them that wait to be sent. */
  readonly #calls = new Set<Call>();
  readonly #queue = new Set<Call>();
  /** One listener serves all calls of a signal, since adding one takes as long as the signal has listeners. */
  readonly #bySignal = new WeakMap<AbortSignal, Set<Call>>();
  #held = 0;
  #link: Link<Call> | undefined;
  #connecting = false;
  /** Why there is no link. */
  #trouble: Error | undefined;
  /** Connections that were tried since the last answer. */
  #fruitless = 0;
  #flushDue = false;
  #closed = false;

  constructor(directory: Directory) {
    this.#directory = directory;
  }

  call(request: Request, limit: Limit): Promise<Success> {
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => this.#expire(call), Math.ceil(Math.max(limit.deadline - performance.now(), 0)) + lastWordMs);
      const call: Call = {
        request,
        limit,
        resolve,
        reject,
        timer,
        link: undefined,
        patienceMs: firstPatienceMs,
        failures: 0,
        firstFailedAt: undefined,
        lastFailure: undefined,
      };
      this.#calls.add(call);
      this.#held += request.body.length + callOverhead;
      if (limit.signal) this.#callsOf(limit.signal).add(call);
      if (this.#closed) this.#giveUp(call, "DEADLINE", "the client is closed");
      else if (limit.signal?.aborted) this.#abort(call);
      else if (this.#held > maxHeld) this.#giveUp(call, "OVERLOADED", "the client has too many calls in progress");
      else if (this.openings.holdCalls) void this.openings.wait(limit.deadline, request.body).then(() => this.#enqueue(call));
      else this.#enqueue(call);
    });
  }

  close(): void {
    this.#closed = true;
    for (const call of this.#calls) this.#giveUp(call, "DEADLINE", "the client is closed");
    this.#directory.close();
  }

  #callsOf(signal: AbortSignal): Set<Call> {
    const known = this.#bySignal.get(signal);
    if (known) return known;
    const calls = new Set<Call>();
    this.#bySignal.set(signal, calls);
    signal.addEventListener("abort", () => calls.forEach((call) => this.#abort(call)), { once: true });
    return calls;
  }

  #enqueue(call: Call): void {
    if (!this.#calls.has(call)) return;
    this.#queue.add(call);
    this.#flushSoon();
  }

  /** All calls of one turn of the event loop share their messages. */
  #flushSoon(): void {
    if (this.#flushDue) return;
    this.#flushDue = true;
    setImmediate(() => {
      this.#flushDue = false;
      this.#flush();
    });
  }

  #flush(): void {
    const [link, dispute] = [this.#link, this.#directory.dispute];
    if (dispute) for (const call of this.#queue) this.#fail(call, dispute);
    if (this.#queue.size === 0) return;
    if (!link || link.retired) {
      if (!this.#connecting) void this.#connect();
      return;
    }
    this.#directory.refresh(link.contact);
    while (link.hasRoom && this.#queue.size > 0) link.send(this.#takeMessage(link));
  }

  #takeMessage(link: Link<Call>): Attempt<Call>[] {
    const attempts: Attempt<Call>[] = [];
    const now = performance.now();
    let size = 0;
    for (const call of this.#queue) {
      if (attempts.length === maxCallsInMessage || size >= messageTarget) break;
      this.#queue.delete(call);
      const patienceMs = Math.min(Math.floor(call.limit.deadline - now), call.patienceMs);
      if (patienceMs < 1) {
        this.#expire(call);
        continue;
      }
      call.link = link;
      attempts.push({ call, body: call.request.body, patienceMs });
      size += call.request.body.length;
    }
    return attempts;
  }

  async #connect(): Promise<void> {
    this.#connecting = true;
    if (this.#fruitless++ > 0) await pause(pauseAfter(this.#fruitless));
    try {
      this.#link = new Link<Call>(await this.#directory.connect(this.#link?.contact.address), {
        answered: (attempt, result) => this.#answered(attempt, result),
        changed: () => this.#flushSoon(),
        ended: (lost, cause) => this.#recall(lost, cause),
      });
      this.#trouble = undefined;
    } catch (error) {
      this.#trouble = error as Error;
      if (error instanceof Unreachable && error.hopeless) for (const call of this.#queue) this.#expire(call);
    }
    this.#connecting = false;
    this.#flushSoon();
  }

  #answered({ call }: Attempt<Call>, result: pb.Answer["result"]): void {
    const { link, request } = call;
    this.#fruitless = 0;
    call.link = undefined;
    if (result.case !== "failure") {
      if (this.#finish(call)) call.resolve(result);
      return;
    }
    const { outcome, reason, message, beginAtMs } = result.value;
    if (beginAtMs) request.beginAt = Number(beginAtMs);
    request.inDoubt ||= outcome === pb.Outcome.UNKNOWN;
    if ((outcome !== pb.Outcome.RETRYABLE && outcome !== pb.Outcome.UNKNOWN) || lasting.includes(reason) || beginAtMs) {
      this.#fail(call, errorOf(result.value, request.id));
      return;
    }
    const timedOut = reason === pb.Reason.DEADLINE;
    if (timedOut) call.patienceMs = Math.min(2 * call.patienceMs, maxPatienceMs);
    // A node that is cut off refuses at once when its queue is full.
    call.firstFailedAt ??= performance.now();
    if (timedOut || performance.now() - call.firstFailedAt >= firstPatienceMs) this.#suspect(link);
    call.lastFailure = message;
    setTimeout(() => this.#enqueue(call), pauseAfter(call.failures++)).unref();
  }

  /** Leaves a node that does not get a call done. The shard may be at fault instead, so each node gets a while. */
  #suspect(link: Link<Call> | undefined): void {
    if (link && performance.now() - link.openedAt >= leastStayMs) link.retire();
  }

  #recall(lost: Attempt<Call>[], cause: Error): void {
    for (const { call } of lost) {
      call.link = undefined;
      call.request.inDoubt = true;
      call.lastFailure = cause.message;
      this.#enqueue(call);
    }
    this.#flushSoon();
  }

  #expire(call: Call): void {
    const trouble = this.#trouble;
    // A node that takes no more bytes answers no deadline either.
    if (this.#link?.hasRoom === false) this.#suspect(this.#link);
    if (trouble instanceof Unreachable && trouble.stranger) this.#fail(call, trouble.stranger);
    else this.#giveUp(call, "DEADLINE", `the time ran out: ${trouble?.message ?? call.lastFailure ?? "no node has answered"}`);
  }

  #abort(call: Call): void {
    this.#giveUp(call, "DEADLINE", "the call was aborted", call.limit.signal?.reason);
  }

  #giveUp(call: Call, reason: Reason, message: string, cause?: unknown): void {
    this.#fail(call, new CatenaError("RETRYABLE", message, { reason, id: call.request.id, cause }));
  }

  /** The only way for a call to fail. A failure that is not recorded under the ID says nothing of an attempt that is still on its way. */
  #fail(call: Call, error: CatenaError): void {
    if (!this.#finish(call)) return;
    const { id, inDoubt } = call.request;
    if (id && (inDoubt || call.link) && !isRecorded(error) && error.outcome !== "UNKNOWN") {
      const message = `the outcome is unknown, since an attempt may have arrived; the call ended with: ${error.message}`;
      call.reject(new CatenaError("UNKNOWN", message, { reason: error.reason, id, cause: error }));
    } else {
      call.reject(error);
    }
  }

  /** Returns false if the call has ended already. */
  #finish(call: Call): boolean {
    if (!this.#calls.delete(call)) return false;
    this.#queue.delete(call);
    if (call.limit.signal) this.#bySignal.get(call.limit.signal)?.delete(call);
    this.#held -= call.request.body.length + callOverhead;
    clearTimeout(call.timer);
    return true;
  }
}

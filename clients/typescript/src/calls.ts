import { snapshotOf, valueOf } from "./decode.js";
import { begunAt, encodeCommit, encodeRead, encodeResolve, type Commit } from "./encode.js";
import { asValue, CatenaError, isRecorded } from "./error.js";
import { limitMs, type Attempts, type RequestId } from "./id.js";
import type { Dispatcher, Limit, Request } from "./net/dispatcher.js";
import { checkWhole, keysWanted, type Query, type Snapshot } from "./query.js";
import type { Result } from "./txn.js";

/** The cluster's calls, all under one deadline. */
export class Calls {
  readonly limit: Limit;
  readonly #dispatcher: Dispatcher;
  #writesEnd: number | undefined;

  constructor(dispatcher: Dispatcher, limit: Limit) {
    this.#dispatcher = dispatcher;
    this.limit = limit;
  }

  /** A `probe` is a commit that cannot apply, so it neither shares nor adds to the doubt of its call. */
  async commit(commit: Commit, attempts: Attempts, { probe = false } = {}): Promise<Result> {
    const request = { body: encodeCommit(commit, attempts.beganAt), id: commit.id, inDoubt: attempts.inDoubt && !probe };
    return await this.#attempt(request, attempts, !probe);
  }

  /** A resolve as a part of the call that it settles. */
  async settle(partition: string, id: RequestId, attempts: Attempts): Promise<Result> {
    return await this.#attempt(
      { body: encodeResolve(partition, id, false, attempts.beganAt), id, inDoubt: true },
      attempts,
      false,
    );
  }

  async resolve(partition: string, id: RequestId, { peek = false } = {}): Promise<Result> {
    // Failing to ask must not read as "the write did not happen".
    return await this.#write({ body: encodeResolve(partition, id, peek), id, inDoubt: true }, id);
  }

  async read(partition: string, query: Query): Promise<Snapshot> {
    const body = encodeRead(partition, query);
    // The caller may change the query while the read is under way.
    const limits = query.paged === true ? undefined : query.scan?.map(keysWanted);
    const answer = await this.#dispatcher.call({ body, id: undefined, inDoubt: false }, this.limit);
    if (answer.case !== "snapshot") throw new CatenaError("RETRYABLE", "the node's reply is not that of a read");
    const snapshot = snapshotOf(answer.value, partition);
    if (limits) checkWhole(limits, snapshot.pages);
    return snapshot;
  }

  /** The only place where the beginning of a call moves. */
  async #attempt(first: Request & { id: RequestId }, attempts: Attempts, mayApply: boolean): Promise<Result> {
    for (let { body } = first; ; body = begunAt(body, attempts.beganAt)) {
      const request = { ...first, body };
      attempts.running++;
      try {
        const result = await this.#write(request, first.id);
        attempts.answered = true;
        return result;
      } catch (error) {
        attempts.inDoubt ||= mayApply && (request.inDoubt || asValue(error).outcome === "UNKNOWN");
        attempts.answered ||= isRecorded(asValue(error)) && !request.beginAt;
        const isBound = attempts.inDoubt || attempts.answered || attempts.moved || attempts.running > 1;
        if (isBound || !attempts.isYoung || !request.beginAt) throw error;
        attempts.beganAt = request.beginAt;
        attempts.moved = true;
      } finally {
        attempts.running--;
      }
    }
  }

  async #write(request: Request, id: RequestId): Promise<Result> {
    // Sent again after its ID is forgotten, a write could only be too old.
    this.#writesEnd ??= Math.min(this.limit.deadline, performance.now() + limitMs(id));
    const answer = await this.#dispatcher.call(request, { ...this.limit, deadline: this.#writesEnd });
    if (answer.case !== "applied") throw new CatenaError("UNKNOWN", "the node's reply is not that of a write", { id });
    const { version, counters, items, replay } = answer.value;
    return { id, version, counters, values: items.map(valueOf), replay };
  }
}

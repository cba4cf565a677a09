import { snapshotOf, valueOf } from "./decode.js";
import { begunAt, encodeCommit, encodeRead, encodeResolve, type Commit } from "./encode.js";
import { CatenaError } from "./error.js";
import { limitMs, type RequestId } from "./id.js";
import type { Dispatcher, Limit, Request } from "./net/dispatcher.js";
import type { Query, Snapshot } from "./query.js";
import type { Result } from "./txn.js";

/** The cluster's calls, all under one deadline. */
export class Calls {
  readonly limit: Limit;
  /** When the commits began. It must stay once one of them is in doubt. */
  beganAt: number | undefined;
  readonly #dispatcher: Dispatcher;
  #writesEnd: number | undefined;

  constructor(dispatcher: Dispatcher, limit: Limit) {
    this.#dispatcher = dispatcher;
    this.limit = limit;
  }

  /** `inDoubt` says that an earlier call with this ID may still take effect. */
  async commit(commit: Commit, inDoubt: boolean): Promise<Result> {
    this.beganAt ??= Date.now();
    for (let body = encodeCommit(commit, this.beganAt); ; body = begunAt(body, this.beganAt)) {
      const request: Request = { body, id: commit.id, inDoubt };
      try {
        return await this.#write(request, commit.id);
      } catch (error) {
        if (request.inDoubt || !request.beginAt) throw error;
        this.beganAt = request.beginAt;
      }
    }
  }

  async resolve(partition: string, id: RequestId, { peek = false } = {}): Promise<Result> {
    // Failing to ask must not read as "the write did not happen".
    return await this.#write({ body: encodeResolve(partition, id, peek), id, inDoubt: true }, id);
  }

  async read(partition: string, query: Query): Promise<Snapshot> {
    const answer = await this.#dispatcher.call({ body: encodeRead(partition, query), id: undefined, inDoubt: false }, this.limit);
    if (answer.case !== "snapshot") throw new CatenaError("RETRYABLE", "the node's reply is not that of a read");
    return snapshotOf(answer.value, partition);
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

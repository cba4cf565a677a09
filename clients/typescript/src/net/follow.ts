import type { ClientHttp2Stream, IncomingHttpHeaders } from "node:http2";
import { unescape } from "node:querystring";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { errorOf } from "../decode.js";
import { CatenaError, invalid } from "../error.js";
import * as pb from "../gen/catena/v1/catena_pb.js";
import { Unreachable, type Contact } from "./contact.js";
import type { Directory } from "./directory.js";
import { frame, FrameReader } from "./frames.js";
import { pause } from "./pause.js";

// A node answers about once a second. Silence is counted in ticks, so a process that has blocked its own event loop does not blame the node.
const tickMs = 250;
const deadAfterTicks = 16;
const retryAfterMs = 50;
/** A node ends a stream well within this if one of its shards is silent. */
const soundAfterMs = 15_000;
/** The gRPC codes of a request that no node would take: invalid and denied. */
const hopelessCodes = ["3", "7"];

/** Returns the first field with that number in a message. */
function fieldOf(message: Uint8Array | undefined, wanted: number): Uint8Array | undefined {
  for (const reader = new BinaryReader(message ?? new Uint8Array()); reader.pos < reader.len;) {
    const [field, type] = reader.tag();
    if (field === wanted) return reader.bytes();
    reader.skip(type);
  }
  return undefined;
}

function failureOf(headers: IncomingHttpHeaders): Error {
  const [detailsOfStatus, valueOfAny] = [3, 2];
  const status = Buffer.from(String(headers["grpc-status-details-bin"] ?? ""), "base64");
  const detail = fieldOf(fieldOf(status, detailsOfStatus), valueOfAny);
  if (detail) return errorOf(fromBinary(pb.ChangesResponseSchema, detail), undefined);
  const message = unescape(String(headers["grpc-message"] ?? `the stream ended with the status ${String(headers[":status"])}`));
  return hopelessCodes.includes(String(headers["grpc-status"])) ? invalid(message) : new Error(message);
}

/**
 * Tells which responses a node has begun to make after this was created. A ping marks a place
 * in the stream, and the node begins each response once it has sent the one before.
 */
class Barrier {
  #place = Infinity;
  #passed = false;
  #failure: Error | undefined;

  constructor(stream: ClientHttp2Stream, taken: () => number) {
    stream.session?.ping((error) => {
      if (error) this.#failure = error;
      else this.#place = taken() + stream.readableLength;
    });
  }

  /** Is given the least place in the stream at which each response can end. */
  isBefore(place: number): boolean {
    // A session that has had a GOAWAY sends no ping, so only another connection can catch up.
    if (this.#failure) throw this.#failure;
    const passed = this.#passed;
    this.#passed ||= place >= this.#place;
    return passed;
  }
}

/** Makes one of the responses that have gathered, or a caller that takes a while for each would fall ever further behind. */
function joined(responses: pb.ChangesResponse[]): pb.ChangesResponse[] {
  const [last, transactions] = [responses.at(-1), responses.flatMap((response) => response.transactions)];
  return last && transactions.length > 0 ? [{ ...last, transactions }] : responses;
}

/** Yields the responses of one stream, and throws what ends it. Once the caller has caught up, an empty one from before its question has not. */
async function* responsesOf(contact: Contact, request: pb.ChangesRequest, signal: AbortSignal, hasCaughtUp: () => boolean) {
  const stream = contact.session.request(
    {
      ":method": "POST",
      ":path": `/${pb.Catena.typeName}/${pb.Catena.method.follow.name}`,
      "content-type": "application/grpc",
      te: "trailers",
      "catena-cluster": contact.clusterId,
    },
    { signal },
  );
  const ending: IncomingHttpHeaders = {};
  const note = (headers: IncomingHttpHeaders) => Object.assign(ending, headers);
  stream
    .on("response", note)
    .on("trailers", note)
    .end(frame(toBinary(pb.ChangesRequestSchema, request)));
  // It is undefined while the caller has a response in hand.
  let silent: number | undefined = 0;
  const ticker = setInterval(() => {
    if (silent !== undefined && ++silent > deadAfterTicks) stream.destroy(new Error("the node has gone silent"));
  }, tickMs).unref();
  try {
    const frames = new FrameReader();
    let [taken, opened, handedOver] = [0, false, false];
    let barrier: Barrier | undefined;
    for await (const chunk of stream as AsyncIterable<Buffer>) {
      if (Number(ending[":status"]) !== 200) break;
      silent = undefined;
      taken += chunk.length;
      const arrived = frames.read(chunk).map((message) => fromBinary(pb.ChangesResponseSchema, message));
      // The stream's first response has only its start.
      const start = opened ? [] : arrived.splice(0, 1);
      opened ||= start.length > 0;
      for (const response of start.concat(joined(arrived))) {
        const isEmpty = response.transactions.length === 0;
        if (isEmpty && handedOver && hasCaughtUp())
          response.caughtUp &&= (barrier ??= new Barrier(stream, () => taken)).isBefore(taken - chunk.length);
        yield response;
        if (response.caughtUp || !isEmpty) [handedOver, barrier] = [true, undefined];
      }
      silent = 0;
    }
    throw failureOf(ending);
  } finally {
    clearInterval(ticker);
  }
}

/** Yields responses for good, going on from the last cursor at another node after any failure that may pass. */
export async function* follow(directory: Directory, request: pb.ChangesRequest, timeoutMs: number, signal: AbortSignal) {
  // Connections alone do not keep the process alive. This does, while the caller waits for a response.
  const keepAlive = setInterval(() => undefined, timeoutMs);
  const ended = () => signal.aborted;
  const checkCluster = () => {
    if (directory.dispute) throw directory.dispute;
  };
  // The clock stands still while the caller has a response in hand.
  let callersTime = 0;
  const now = () => performance.now() - callersTime;
  let contact: Contact | undefined;
  let caughtUp = false;
  // It is set from a failure until all shards are known to answer.
  let failingSince: number | undefined;
  try {
    for (let heardAt = now(); !ended();) {
      try {
        contact = await directory.connect(contact?.address);
        checkCluster();
        let openedAt: number | undefined;
        for await (const response of responsesOf(contact, request, signal, () => caughtUp)) {
          checkCluster();
          directory.refresh(contact);
          request.from = { case: "cursor", value: response.cursor };
          // The first response of a stream from a cursor says nothing of the shards.
          if (openedAt === undefined) openedAt = now();
          else heardAt = now();
          if (response.caughtUp || now() - openedAt > soundAfterMs) failingSince = undefined;
          // To a caller that has caught up, an empty batch says that nothing is new.
          if (caughtUp && !response.caughtUp && response.transactions.length === 0) continue;
          caughtUp ||= response.caughtUp;
          const yieldedAt = performance.now();
          keepAlive.unref();
          yield response;
          keepAlive.ref();
          callersTime += performance.now() - yieldedAt;
        }
      } catch (error) {
        checkCluster();
        if (error instanceof Unreachable && error.hopeless && error.stranger) throw error.stranger;
        if (error instanceof CatenaError && error.outcome !== "RETRYABLE") throw error;
        failingSince ??= now();
        const since = error instanceof CatenaError ? Math.min(heardAt, failingSince) : heardAt;
        if (!ended() && now() - since > timeoutMs)
          throw new CatenaError("RETRYABLE", `the time ran out: ${(error as Error).message}`, {
            reason: "DEADLINE",
            cause: error,
          });
      } finally {
        contact?.session.destroy();
      }
      await pause(retryAfterMs);
    }
  } finally {
    clearInterval(keepAlive);
  }
}

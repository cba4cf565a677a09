// Turns requests into the schema's message Call. Each function throws an INVALID error for a bad value.
// The messages of a commit are literals, since the library's `create` would take as long as the encoding.
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type { Condition } from "./condition.js";
import { invalid } from "./error.js";
import * as pb from "./gen/catena/v1/catena_pb.js";
import type { RequestId } from "./id.js";
import { checkAmount, checkOptions, checkText, toBuffer, type Bytes } from "./input.js";
import { keysWanted, scanOptions, type Place, type Query, type Scan } from "./query.js";
import { boundOptions, lifetimeOptions, type Operation } from "./txn.js";

/** The node holds a request to its exact limit of 8 MiB. One far beyond that would break the stream for all other calls. */
const maxCall = 9 << 20;

export interface Commit {
  readonly partition: string;
  readonly id: RequestId;
  readonly ops: readonly Operation[];
  readonly guards: readonly Condition[];
  /** Marks one run of an update. */
  readonly update?: boolean;
}

/** `beganAt` is when the call began, as `Date.now()` gave it. */
export function encodeCommit({ partition, id, ops, guards, update = false }: Commit, beganAt: number): Uint8Array {
  return encode({
    case: "commit",
    value: {
      $typeName: "catena.v1.CommitRequest",
      partition: checkText("partition", partition),
      requestId: requestId(id),
      ops: ops.map((op) => operation(op, partition)),
      guards: guards.map((guard) => operation(guard, partition)),
      update,
      ...keepOf(id, beganAt),
    },
  });
}

/** Changes an encoded write, since its `Txn` may have been added to meanwhile. */
export function begunAt(write: Uint8Array, at: number): Uint8Array {
  const request = fromBinary(pb.CallSchema, write).request;
  if (request.case !== "commit" && request.case !== "resolve") throw invalid("only a write can begin again");
  request.value.beganAtMs = BigInt(at);
  return encode(request);
}

function keepOf(id: RequestId, beganAt: number): { keepIdMs?: bigint; beganAtMs?: bigint } {
  if (!("name" in id)) return {};
  if (!("keepMs" in id)) return { beganAtMs: BigInt(beganAt) };
  if (!Number.isSafeInteger(id.keepMs) || id.keepMs < 1) throw invalid("keepMs must be a whole number of milliseconds, above 0");
  return { keepIdMs: BigInt(id.keepMs), beganAtMs: BigInt(beganAt) };
}

export function encodeResolve(partition: string, id: RequestId, peek: boolean, beganAt?: number): Uint8Array {
  const value = create(pb.ResolveRequestSchema, {
    partition: checkText("partition", partition),
    requestId: requestId(id),
    peek,
    ...(beganAt === undefined ? {} : keepOf(id, beganAt)),
  });
  return encode({ case: "resolve", value });
}

export function encodeRead(partition: string, query: Query): Uint8Array {
  const { get = [], scan = [], guards = [] } = checkOptions("a read", query, ["get", "scan", "guards", "paged"]);
  const value = create(pb.ReadRequestSchema, {
    partition: checkText("partition", partition),
    // The node answers each list in turn, so the keys keep their order only in one.
    ...(get.every(isKey)
      ? { getRaw: get.map((key) => toBuffer("key", key)) }
      : { getIn: get.map((key) => placeOf(key, partition)) }),
    scan: scan.map(scanOf),
    guards: guards.map((guard) => operation(guard, partition)),
    binary: true,
  });
  return encode({ case: "read", value });
}

function encode(request: pb.Call["request"]): Uint8Array {
  const call = toBinary(pb.CallSchema, { $typeName: "catena.v1.Call", request, timeoutMs: 0 });
  if (call.length > maxCall) throw invalid(`the request has ${call.length} bytes, over the limit of 8 MiB`);
  return call;
}

export function requestId(id: unknown): pb.CommitRequest["requestId"] {
  if (typeof id === "object" && id !== null) {
    if ("name" in id && id.name !== "") return { case: "id", value: checkName(id.name) };
    if ("uuid" in id) return { case: "expiringId", value: checkText("request ID", id.uuid) };
  }
  throw invalid("the request ID is empty, or comes from neither namedId nor newExpiringId");
}

const maxIdBytes = 128;

/** A resolve is in doubt from its start, so a node's word that the ID is invalid would end it as unknown. */
function checkName(name: unknown): string {
  const text = checkText("request ID", name);
  if (Buffer.byteLength(text) > maxIdBytes) throw invalid(`the request ID is over the limit of ${maxIdBytes} bytes`);
  return text;
}

/** Chooses between the schema's field for text and its twin for bytes. */
function either<Text extends string, Twin extends string>(text: Text, twin: Twin, value: unknown) {
  return value instanceof Uint8Array ? { case: twin, value } : { case: text, value: checkText(text, value) };
}

function isKey(key: Bytes | Place | null): key is Bytes {
  return typeof key !== "object" || key === null || key instanceof Uint8Array;
}

function placeOf(place: Bytes | Place, home: string): pb.Place {
  const { partition, key } = isKey(place) ? { partition: home, key: place } : place;
  return create(pb.PlaceSchema, { partition: checkText("partition", partition), subject: either("key", "keyRaw", key) });
}

function scanOf(scan: Scan & { count?: boolean; partition?: string }): pb.Scan {
  const { prefix = "", start = "", end = "" } = checkOptions("a scan", scan, [...scanOptions, "count", "partition"]);
  const limit = keysWanted(scan);
  return create(pb.ScanSchema, {
    under: either("prefix", "prefixRaw", prefix),
    from: either("start", "startRaw", start),
    to: either("end", "endRaw", end),
    limit: limit === Infinity ? 0 : limit,
    reverse: scan.reverse ?? false,
    count: scan.count ?? false,
    ...("partition" in scan && { partition: checkText("partition", scan.partition) }),
  });
}

function operation(op: Operation | undefined, home: string): pb.Operation {
  if (!op?.kind) throw invalid("a condition was never set");
  const subject = "key" in op ? either("key", "keyRaw", op.key) : { case: undefined };
  const message: pb.Operation = { $typeName: "catena.v1.Operation", subject, action: action(op) };
  // A partition that is there but undefined must not become the home.
  if ("partition" in op && op.partition !== home) message.partition = checkText("partition", op.partition);
  if ("toPartition" in op) message.toPartition = checkText("partition", op.toPartition);
  if ("lifetime" in op) message.ttlMs = checkAmount("ttlMs", checkOptions("a put", op.lifetime, lifetimeOptions).ttlMs);
  if (op.kind === "add") {
    const { floor, ceiling } = checkOptions("an add", op.bounds, boundOptions);
    if (floor !== undefined) message.floor = checkAmount("floor", floor);
    if (ceiling !== undefined) message.ceiling = checkAmount("ceiling", ceiling);
  }
  return message;
}

function action(op: Operation): pb.Operation["action"] {
  switch (op.kind) {
    case "put":
      return either("put", "putRaw", op.value);
    case "setCounter":
    case "add":
    case "spend":
    case "credit":
    case "atLeast":
    case "atMost":
      return { case: op.kind, value: checkAmount("amount", op.amount) };
    case "renewMs":
      return { case: op.kind, value: checkAmount("ttlMs", op.amount) };
    case "expireAtMs":
      return { case: op.kind, value: checkAmount("deadline", op.amount) };
    case "get":
    case "persist":
    case "delete":
      return { case: op.kind, value: true };
    case "clearPartition":
      return { case: "wipePartition", value: true };
    case "deletePrefix":
      return either("deletePrefix", "deletePrefixRaw", op.prefix);
    case "move":
      return either("moveTo", "moveToRaw", op.to);
    case "exists":
      return { case: op.kind, value: op.exists };
    case "versionIs":
      return { case: op.kind, value: checkAmount("version", op.version, (n) => BigInt.asUintN(64, n)) };
    case "valueIs":
      return either("valueIs", "valueIsRaw", op.value);
    case "rangeIs": {
      const range = { from: either("start", "startRaw", op.start), to: either("end", "endRaw", op.end), digest: op.digest };
      return { case: op.kind, value: create(pb.RangeDigestSchema, range) };
    }
  }
}

// Makes the calls of `promisecheck --typescript` and of the contract tests through one client. It takes them over HTTP, in the form of the JSON interface.
//
//   node relay.js ADDRESSES [CA CERT KEY]
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import * as catena from "../src/index.js";

interface Op {
  key: string;
  partition?: string;
  to_partition?: string;
  floor?: number;
  ceiling?: number;
  ttl_ms?: number;
  range_is?: { start?: string; end?: string; digest: string };
  [kind: string]: unknown;
}

type Look = catena.Scan & { key: string };

interface Request {
  partition: string;
  id: string;
  expiring_id?: string;
  peek?: boolean;
  guards: Op[];
  ops: Op[];
  get: string[];
  get_in?: catena.Place[];
  scan: catena.Scan[];
  paged?: boolean;
  runs: { saw: Look[]; ops: Op[]; then: Look[] }[];
}

const [addresses = "", caFile, certFile = "", keyFile = ""] = process.argv.slice(2);
const client = new catena.Client(addresses, caFile ? { tls: { caFile, certFile, keyFile } } : {});
const giveUp = new Error("the function gives up");

const amount = (op: Op, field: string) => BigInt(op[field] as string);

function conditionOf(op: Op): catena.Condition {
  const place = op.partition ? { partition: op.partition } : {};
  if (op.range_is) {
    const { start = "", end = "", digest } = op.range_is;
    return { ...place, kind: "rangeIs", start: Buffer.from(start), end: Buffer.from(end), digest: Buffer.from(digest, "base64") };
  }
  if ("exists" in op) return { ...place, ...(op.exists ? catena.exists(op.key) : catena.absent(op.key)) };
  if ("version_is" in op) return { ...place, ...catena.versionIs(op.key, amount(op, "version_is")) };
  if ("value_is" in op) return { ...place, ...catena.valueIs(op.key, op.value_is as string) };
  if ("at_least" in op) return { ...place, ...catena.atLeast(op.key, amount(op, "at_least")) };
  return { ...place, ...catena.atMost(op.key, amount(op, "at_most")) };
}

function append(to: catena.Txn | catena.Run, op: Op): unknown {
  const { key, ttl_ms: ttlMs, floor, ceiling } = op;
  const bounds = { ...(floor !== undefined && { floor }), ...(ceiling !== undefined && { ceiling }) };
  if ("put" in op) return to.put(key, op.put as string, ttlMs === undefined ? undefined : { ttlMs });
  if ("add" in op) return to.add(key, amount(op, "add"), bounds);
  if ("expire_at_ms" in op) return to.expireAt(key, new Date(Number(op.expire_at_ms)));
  if ("set_counter" in op) return to.setCounter(key, amount(op, "set_counter"));
  if ("spend" in op) return to.spend(key, amount(op, "spend"));
  if ("credit" in op) return to.credit(key, amount(op, "credit"));
  if ("renew_ms" in op) return to.renew(key, { ttlMs: amount(op, "renew_ms") });
  if ("persist" in op) return to.persist(key);
  if ("delete" in op) return to.delete(key);
  if ("delete_prefix" in op) return to.deletePrefix(op.delete_prefix as string);
  if ("clear_partition" in op) return to.clearPartition();
  if (op.to_partition !== undefined) return to.moveTo(key, op.to_partition, op.move_to as string);
  if ("move_to" in op) return to.move(key, op.move_to as string);
  if ("get" in op) return to.get(key);
  return to.require(conditionOf(op));
}

function itemOf(found: catena.Value): object {
  // A run takes its own adds to succeed, even one that overflows. What it then sees goes as text, which fits no counter.
  const { content } = found;
  const isCounter = typeof content === "bigint" && content === BigInt.asIntN(64, content);
  return {
    key: "key" in found ? found.key : undefined,
    [isCounter ? "counter" : "value"]: content?.toString(),
    missing: content === undefined || undefined,
    version: found.version,
    expires_at_ms: found.expiresAt?.getTime().toString(),
  };
}

function pageOf({ items, count, next, guard }: catena.Page, scan: object = {}): object {
  const text = (bytes: Uint8Array, form?: "base64") => Buffer.from(bytes).toString(form);
  const range = guard.kind === "rangeIs" && {
    start: text(guard.start),
    end: text(guard.end),
    digest: text(guard.digest, "base64"),
  };
  return {
    items: items.map(itemOf),
    count: "count" in scan ? `${count}` : undefined,
    next: next && text(next),
    guard: { range_is: range },
  };
}

/** Each run follows the next plan, and adds what it has read to `seen`. With no plan left, the function gives up. */
function follow(plans: Request["runs"], seen: object[][][]): (run: catena.Run) => Promise<void> {
  return async (run) => {
    const [plan, found] = [plans[seen.length], [] as object[][]];
    if (!plan) throw giveUp;
    seen.push(found);
    const read = async (looks: Look[]) => {
      for (const { key, ...scan } of looks) found.push((key ? [await run.get(key)] : await run.scan(scan)).map(itemOf));
    };
    await read(plan.saw);
    for (const op of plan.ops) append(run, op);
    await read(plan.then);
  };
}

async function call(
  path: string | undefined,
  request: Request,
  options: catena.CallOptions,
  seen: object[][][],
): Promise<object> {
  const { partition } = request;
  if (path === "/v1/read") {
    const query = {
      get: [...request.get, ...(request.get_in ?? [])],
      scan: request.scan,
      paged: request.paged ?? false,
      guards: request.guards.map(conditionOf),
    };
    const { version, items, pages } = await client.read(partition, query, options);
    return { version, items: items.map(itemOf), pages: pages.map((page, i) => pageOf(page, request.scan[i])) };
  }
  const id = request.expiring_id ? { uuid: request.expiring_id } : catena.namedId(request.id);
  let result: catena.Result;
  if (path === "/v1/commit") {
    const txn = new catena.Txn(partition).withId(id).guard(...request.guards.map(conditionOf));
    for (const op of request.ops) append(op.partition === undefined ? txn : txn.in(op.partition), op);
    result = await client.commit(txn, options);
  } else if (path === "/v1/update") {
    result = await client.updateWithId(partition, id, follow(request.runs, seen), options);
  } else {
    result = await (request.peek ? client.peek(partition, id, options) : client.resolve(partition, id, options));
  }
  return { version: result.version, counters: result.counters, replay: result.replay, items: result.values.map(itemOf) };
}

async function answer(message: IncomingMessage): Promise<object> {
  const request = { guards: [], ops: [], get: [], scan: [], ...((await json(message)) as Partial<Request>) } as Request;
  const seen: object[][][] = [];
  try {
    const options = { timeoutMs: Number(message.headers["connect-timeout-ms"]) };
    return { outcome: "APPLIED", ...(await call(message.url, request, options, seen)), seen };
  } catch (error) {
    if (!(error instanceof catena.CatenaError))
      return { outcome: error === giveUp ? "ABORTED" : "UNTYPED", message: String(error), seen };
    return { outcome: error.outcome, reason: error.reason, op: error.op, replay: error.replay, message: error.message, seen };
  }
}

/** The JSON interface gives 64 bits as text, and leaves out what is false or empty. */
function asInJson(name: string, field: unknown): unknown {
  const isEmpty = ["items", "counters"].includes(name) && (field as unknown[]).length === 0;
  if (field === false || isEmpty) return undefined;
  return typeof field === "bigint" ? `${field}` : field;
}

const server = createServer((message, response) => {
  answer(message).then(
    (reply) => response.end(JSON.stringify(reply, asInJson)),
    () => response.destroy(),
  );
});
server.listen(0, "127.0.0.1", () => console.log((server.address() as AddressInfo).port));
// It ends with the program that has started it.
process.stdin.on("end", () => process.exit()).resume();

// Sells Bob's sword to Alice over gRPC.
//
//   npm ci && npm run generate && node trade.js [ORDER-ID]
//
// Like the catena command, it reads CATENA_CLUSTER, and for a cluster with TLS
// CATENA_TLS_CA, CATENA_TLS_CERT and CATENA_TLS_KEY.
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Code, ConnectError, createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { Catena, CommitResponseSchema, Outcome, Reason } from "./gen/catena/v1/catena_pb.js";

const { env } = process;
const tls = env.CATENA_TLS_CA
  ? { ca: readFileSync(env.CATENA_TLS_CA), cert: readFileSync(env.CATENA_TLS_CERT), key: readFileSync(env.CATENA_TLS_KEY) }
  : undefined;
const nodes = (env.CATENA_CLUSTER ?? "127.0.0.1:7400").split(",").map((address) =>
  createClient(
    Catena,
    createGrpcTransport({ baseUrl: `${tls ? "https" : "http"}://${address.trim()}`, nodeOptions: tls, defaultTimeoutMs: 5000 }),
  ),
);

const partition = "node-shop";
const op = (key, kind, value) => ({ subject: { case: "key", value: key }, action: { case: kind, value } });
const finalCodes = [Code.PermissionDenied, Code.InvalidArgument, Code.FailedPrecondition];

// commit sends the same request to one node after another until its outcome is
// final. The ID makes that safe: the cluster runs it at most once. Only an
// applied commit succeeds; any other outcome is in the details of the error.
async function commit(id, ops) {
  let trouble;
  for (let attempt = 0; attempt < 20; attempt++) {
    try {
      return await nodes[attempt % nodes.length].commit({ partition, requestId: { case: "id", value: id }, ops });
    } catch (thrown) {
      const error = ConnectError.from(thrown);
      const [reply] = error.findDetails(CommitResponseSchema);
      if (reply?.outcome === Outcome.REFUSED) return reply;
      if (finalCodes.includes(error.code)) throw error;
      trouble = error.message;
    }
    await sleep(100);
  }
  throw new Error(`the outcome of ${id} is unknown (${trouble}); send it again later`);
}

await commit("opening-stock", [op("alice/gold", "setCounter", 150n), op("bob/items/sword", "put", "steel")]);

const order = process.argv[2] ?? "order-1";
const reply = await commit(order, [
  op("alice/gold", "spend", 100n),
  op("bob/gold", "add", 100n),
  op("bob/items/sword", "moveTo", "alice/items/sword"),
]);
if (reply.outcome === Outcome.APPLIED) {
  console.log(`${order}: sold${reply.replay ? " earlier" : ""}; Alice has ${reply.counters[0]} gold and Bob ${reply.counters[1]}`);
} else {
  console.log(`${order}: refused at operation ${reply.op}: ${Reason[reply.reason]}`);
}

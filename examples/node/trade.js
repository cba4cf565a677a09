// Sells Bob's sword to Alice over gRPC.
//
//   npm ci && npm run generate && node trade.js [ORDER-ID]
import { setTimeout as sleep } from "node:timers/promises";
import { Code, ConnectError } from "@connectrpc/connect";
import { disconnect, nodes, op } from "./cluster.js";
import { CommitResponseSchema, Outcome, Reason } from "./gen/catena/v1/catena_pb.js";

const partition = "node-shop";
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
disconnect();

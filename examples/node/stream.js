// Sells potions to many players at once, over one gRPC stream.
//
//   npm ci && npm run generate && node stream.js [PLAYERS]
import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";
import { nodes, op } from "./cluster.js";
import { Outcome } from "./gen/catena/v1/catena_pb.js";

// Pipe gives each call a promise of its answer, and sends all that have gathered as one message.
class Pipe {
  #queue = [];
  #waiting = new Map();
  #next = 0n;
  #wake = () => {};
  #abort = new AbortController();
  failure;

  constructor(node) {
    this.#receive(node).catch((error) => {
      this.failure = error;
      this.#wake();
      for (const { reject } of this.#waiting.values()) reject(error);
    });
  }

  call(call) {
    return new Promise((resolve, reject) => {
      this.#waiting.set(this.#next++, { resolve, reject });
      this.#queue.push(call);
      this.#wake();
    });
  }

  close() {
    this.#abort.abort();
  }

  async *#messages() {
    while (!this.failure) {
      if (this.#queue.length > 0) {
        yield { calls: this.#queue.splice(0, 1000) };
      } else {
        await new Promise((resolve) => (this.#wake = resolve));
        await nextTurn();
      }
    }
  }

  async #receive(node) {
    // Each call has a timeout of its own, and the stream has none.
    for await (const { answers } of node.stream(this.#messages(), { timeoutMs: 0, signal: this.#abort.signal })) {
      for (const answer of answers) {
        this.#waiting.get(answer.index).resolve(answer.result);
        this.#waiting.delete(answer.index);
      }
    }
    throw new Error("the node ended the stream");
  }
}

let pipes = 0;
let pipe = new Pipe(nodes[0]);

// commit sends the same request until its outcome is final, and moves to the next
// node when the stream breaks. The ID makes that safe: the cluster runs it at most once.
async function commit(id, ops) {
  const request = { case: "commit", value: { partition: "node-market", requestId: { case: "id", value: id }, ops } };
  let trouble;
  for (let attempt = 0; attempt < 20; attempt++) {
    if (pipe.failure) pipe = new Pipe(nodes[++pipes % nodes.length]);
    const result = await pipe.call({ request, timeoutMs: 5000 }).catch((error) => ({ value: error }));
    if (result.case === "applied") return true;
    if (result.value.outcome === Outcome.REFUSED) return false;
    if (result.value.outcome === Outcome.INVALID) throw new Error(result.value.message);
    trouble = result.value.message;
    await sleep(100);
  }
  throw new Error(`the outcome of ${id} is unknown (${trouble}); send it again later`);
}

const players = Number(process.argv[2] ?? 3000);
await commit("opening-stock", [op("shop/potions", "setCounter", 2000n)]);
const sold = await Promise.all(
  Array.from({ length: players }, (_, i) => commit(`potion-for-${i}`, [op("shop/potions", "spend", 1n), op(`player-${i}/potions`, "add", 1n)])),
);
console.log(`${sold.filter(Boolean).length} of ${players} players got a potion`);
pipe.close();

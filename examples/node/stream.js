// Sells potions to many players at once, over one gRPC stream.
//
//   npm ci && npm run generate && node stream.js [PLAYERS]
import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";
import { disconnect, nodes, op } from "./cluster.js";
import { Outcome, Reason } from "./gen/catena/v1/catena_pb.js";

const timeoutMs = 5000;

// Pipe gives each call a promise of its answer, and sends all that have gathered as one message.
class Pipe {
  #queue = [];
  #waiting = new Map();
  #next = 0n;
  #wake = () => {};
  #abort = new AbortController();
  failure;

  constructor(node) {
    this.#receive(node).catch((error) => this.close(error));
  }

  call(request) {
    return new Promise((resolve, reject) => {
      // The node keeps the call's timeout, so only a timer here finds a node that has gone silent.
      const timer = setTimeout(() => this.close(new Error("the node has gone silent")), timeoutMs + 2000);
      this.#waiting.set(this.#next++, { resolve, reject, timer });
      this.#queue.push({ request, timeoutMs });
      this.#wake();
    });
  }

  // close ends the stream, and the calls that have no answer.
  close(failure = new Error("the stream was closed")) {
    this.failure ??= failure;
    for (const { reject, timer } of this.#waiting.values()) {
      clearTimeout(timer);
      reject(failure);
    }
    this.#waiting.clear();
    this.#abort.abort();
    this.#wake();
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
        const { resolve, timer } = this.#waiting.get(answer.index);
        clearTimeout(timer);
        resolve(answer.result);
        this.#waiting.delete(answer.index);
      }
    }
    throw new Error("the node ended the stream");
  }
}

let pipes = 0;
let pipe = new Pipe(nodes[0]);

// commit sends the same request until its outcome is final, and moves to the next node when
// the stream breaks or its node cannot reach the shard. The ID makes that safe: the cluster runs it at most once.
async function commit(id, ops) {
  const request = { case: "commit", value: { partition: "node-market", requestId: { case: "id", value: id }, ops } };
  let trouble;
  for (let attempt = 0; attempt < 20; attempt++) {
    if (pipe.failure) pipe = new Pipe(nodes[++pipes % nodes.length]);
    const used = pipe;
    const result = await used.call(request).catch((error) => ({ value: error }));
    if (result.case === "applied") return true;
    if (result.value.outcome === Outcome.REFUSED) return false;
    if (result.value.outcome === Outcome.INVALID) throw new Error(result.value.message);
    if (result.value.reason === Reason.DEADLINE) used.close(new Error(result.value.message));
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
disconnect();

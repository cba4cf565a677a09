import assert from "node:assert/strict";
import { subscribe } from "node:diagnostics_channel";
import type { Socket } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Market } from "../bench/market.js";
import { Client, Txn } from "../src/index.js";
import { catena, Cluster } from "./cluster.js";
import { applied, failure, fakeNode, type Reply } from "./fake.js";

test("each trade takes effect once while nodes freeze and die", async (t) => {
  const cluster = await Cluster.start("--nodes", "6");
  t.after(() => cluster.stop());
  const { nodes } = await cluster.status();
  const sockets: Socket[] = [];
  subscribe("net.client.socket", (message) => sockets.push((message as { socket: Socket }).socket));
  const inUse = () => {
    const port = sockets.findLast((socket) => !socket.destroyed && socket.bytesWritten > 1000)?.remotePort;
    return nodes.find((node) => node.address.endsWith(`:${String(port)}`)) ?? assert.fail("the client has no connection");
  };

  // It is given one address, and has to learn the others.
  const market = new Market(new Client(cluster.address, { timeoutMs: 60_000 }), 16, 50);
  await market.load();
  const stop = new AbortController();
  t.after(() => stop.abort());
  const traders = Promise.all(
    Array.from({ length: 64 }, async () => {
      while (!stop.signal.aborted) await market.trade();
    }),
  );
  async function tradesGoOn(): Promise<void> {
    for (const goal = market.trades + 2000; market.trades < goal;) await Promise.race([traders, sleep(10)]);
  }
  const everywhere = nodes.map((node) => node.address).join();
  async function kill({ pid }: { pid: number }): Promise<void> {
    process.kill(pid, "SIGKILL");
    await tradesGoOn();
  }

  await tradesGoOn();
  const frozen = inUse();
  process.kill(frozen.pid, "SIGSTOP");
  await tradesGoOn().finally(() => process.kill(frozen.pid, "SIGCONT"));
  await catena("wait", "--cluster", everywhere);

  const heads = (await cluster.status()).shards.map((shard) => shard.members[0]?.node);
  await kill(nodes.find((node) => heads.includes(node.name)) ?? assert.fail());
  await kill(inUse());
  stop.abort();
  await traders;
  await market.audit();
});

test("a client leaves a node that keeps turning its call away", async (t) => {
  const replies: Reply[][] = [[applied], [applied]];
  const nodes = await Promise.all(replies.map((script) => fakeNode(t, script)));
  const client = new Client(nodes.map((node) => node.address).join(), { timeoutMs: 30_000 });
  const reward = () => client.commit(new Txn("realm").add("gold", 1));
  await reward();
  replies[nodes.findIndex((node) => node.calls.length > 0)]?.push(failure("RETRYABLE", "OVERLOADED"));
  await reward();
  assert.ok(nodes.every((node) => node.calls.length > 0));
});

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, namedId, Txn, WrongClusterError, type Batch, type FeedOptions, type Start } from "../src/index.js";
import { Directory } from "../src/net/directory.js";
import { Openings } from "../src/net/openings.js";
import { catena, Cluster, execute } from "./cluster.js";
import { fakeNode } from "./fake.js";

test("no feed is read while the addresses name two clusters", async (t) => {
  const [ours, theirs] = [await fakeNode(t, []), await fakeNode(t, [], "theirs")];
  const client = new Client(`${theirs.address},${ours.address}`);
  t.after(() => client.close());
  await assert.rejects(client.changes("now").next(), WrongClusterError);
});

test("a feed that opens after a later call has stopped waiting is retryable", async () => {
  const [openings, node] = [new Openings(), new EventEmitter()];
  const opening = openings.open(() => once(node, "opened"));
  // The wait does not keep the process alive.
  await Promise.all([openings.wait(performance.now(), Buffer.of()), setTimeout(1100)]);
  node.emit("opened");
  await assert.rejects(opening, { outcome: "RETRYABLE" });
});

test("a call to another partition leaves a feed to open", async () => {
  const [openings, node] = [new Openings(), new EventEmitter()];
  const opening = openings.open(() => once(node, "opened"), "p1");
  await Promise.all([openings.wait(performance.now(), Buffer.from("\x03p12")), setTimeout(1100)]);
  node.emit("opened");
  await opening;
});

test("a hasty call waits for a young feed of its partition", async () => {
  const [openings, node] = [new Openings(), new EventEmitter()];
  const opening = openings.open(() => once(node, "opened"), "p1");
  const waited = openings.wait(performance.now(), Buffer.from("\x02p1"));
  assert.equal(await Promise.race([waited, setTimeout(10, "held")]), "held");
  node.emit("opened");
  await opening;
});

test("a feed is retryable at a member", async (t) => {
  const member = createServer((request, response) => {
    response.statusCode = request.url === "/v1/cluster" ? 200 : 404;
    response.end(JSON.stringify({ cluster: "ours" }));
  });
  await once(member.listen(0, "127.0.0.1"), "listening");
  const client = new Client(`127.0.0.1:${(member.address() as AddressInfo).port}`, { timeoutMs: 500 });
  t.after(() => member.close());
  t.after(() => client.close());
  await assert.rejects(client.changes("oldest").next(), { outcome: "RETRYABLE" });
});

test("a consumer keeps its list of nodes fresh", async (t) => {
  const refresh = t.mock.method(Directory.prototype, "refresh");
  const client = new Client((await fakeNode(t, [])).address, { timeoutMs: 60_000 });
  t.after(() => client.close());
  await client.changes("oldest").next();
  assert.ok(refresh.mock.callCount() > 0);
});

test("a quiet consumer goes on after a GOAWAY", async (t) => {
  const client = new Client((await fakeNode(t, [])).address);
  t.after(() => client.close());
  let empty = 0;
  for await (const { caughtUp } of client.changes("now", { signal: AbortSignal.timeout(20_000) }))
    if (caughtUp && ++empty === 3) break;
  assert.equal(empty, 3);
});

test("a consumer hears of one silent shard among several", async (t) => {
  const cluster = await Cluster.start("--nodes", "4", "--replicas", "1", "--min-copies", "1");
  t.after(() => cluster.stop());
  await catena("feed", "--keep", "1h", "--cluster", cluster.address);
  const { pid } = (await cluster.status()).nodes.at(-1) ?? assert.fail("there is no node");
  const client = new Client(cluster.address, { timeoutMs: 8000 });
  t.after(() => client.close());
  const feed = client.changes("now", { signal: AbortSignal.timeout(90_000) });
  await feed.next();
  process.kill(pid, "SIGSTOP");
  try {
    await assert.rejects(
      async () => {
        for await (const { transactions } of feed) assert.deepEqual(transactions, []);
      },
      { outcome: "RETRYABLE" },
    );
  } finally {
    process.kill(pid, "SIGCONT");
  }
});

test("the change feed", async (t) => {
  const cluster = await Cluster.start("--nodes", "5");
  t.after(() => cluster.stop());
  const { nodes } = await cluster.status();
  const client = new Client(cluster.address, { timeoutMs: 60_000 });
  t.after(() => client.close());
  async function read(from: Start, options: FeedOptions = {}): Promise<Omit<Batch, "caughtUp">> {
    const transactions = [];
    for await (const { transactions: more, cursor, caughtUp } of client.changes(from, options)) {
      transactions.push(...more);
      if (caughtUp) return { transactions, cursor };
    }
    assert.fail("the feed has ended");
  }

  await assert.rejects(read("now"), { outcome: "INVALID", reason: "NO_FEED" });
  await client.commit(new Txn("realm").add("gold", 150).put("sword", "sharp"));
  await catena("feed", "--keep", "1h", "--cluster", cluster.address);

  await t.test("gives each change", async () => {
    const { version } = await client.commit(new Txn("realm").withId(namedId("order")).spend("gold", 100).move("sword", "sold"));
    const [trade, ...others] = (await read("oldest")).transactions;
    assert.deepEqual([trade?.partition, trade?.version, trade?.id, others], ["realm", version, { name: "order" }, []]);
    assert.deepEqual(
      trade?.changes.map((c) => [c.key, c.content?.toString(), c.added, c.movedFrom?.toString()]),
      [
        ["gold", "50", -100n, undefined],
        ["sword", undefined, undefined, undefined],
        ["sold", "sharp", undefined, "sword"],
      ],
    );
    const { transactions } = await read("snapshot", { partition: "realm", prefix: "g" });
    assert.deepEqual(
      transactions.map(({ snapshot, changes }) => [snapshot, changes.map((c) => [c.key, c.counter, c.version])]),
      [[true, [["gold", 50n, version]]]],
    );
  });

  await t.test("refuses what it cannot give", async () => {
    await assert.rejects(read(new Date(1000)), { outcome: "TOO_OLD" });
    for (const from of [{ cursor: "" }, {}, undefined, new Date(NaN)])
      await assert.rejects(read(from as Start), { outcome: "INVALID" });
    for (const options of [{ partition: undefined }, { share: { index: 2, of: 2 } }, { share: { index: 0.5, of: 2 } }])
      await assert.rejects(read("now", options as FeedOptions), { outcome: "INVALID" });
  });

  await t.test("from now has what the client commits before the first step", async () => {
    const feed = client.changes("now", { partition: "subscribed" });
    const { version } = await client.commit(new Txn("subscribed").add("gold", 1));
    const versions = [];
    for await (const { transactions, caughtUp } of feed) {
      versions.push(...transactions.map((txn) => txn.version));
      if (caughtUp) break;
    }
    assert.deepEqual(versions, [version]);
  });

  await t.test("gives a slow consumer larger batches", async () => {
    const [commits, feed] = [50, client.changes("now", { partition: "hurried" })];
    await feed.next();
    for (let i = 0; i < commits; i++) {
      await client.commit(new Txn("hurried").add("n", 1));
      await setTimeout(20);
    }
    let [seen, batches] = [0, 0];
    for await (const { transactions } of feed) {
      if (transactions.length > 0) batches++;
      if ((seen += transactions.length) >= commits) break;
    }
    assert.ok(seen === commits && batches < commits / 2, `${seen} came in ${batches} batches`);
  });

  await t.test("gives no empty batch that lacks an earlier commit", async () => {
    let wrote = false;
    for await (const { transactions, caughtUp } of client.changes("now", { partition: "slow" })) {
      if (wrote) {
        assert.equal(transactions.length, 1);
        break;
      }
      if (!caughtUp) continue;
      await setTimeout(2500);
      await client.commit(new Txn("slow").add("gold", 1));
      wrote = true;
    }
  });

  await t.test("goes on giving empty batches", async () => {
    let empty = 0;
    for await (const { caughtUp } of client.changes("now", { partition: "quiet" })) if (caughtUp && ++empty === 3) break;
    assert.equal(empty, 3);
  });

  await t.test("does not keep the process alive while it rests", async () => {
    const program = `import { Client } from "${new URL("../src/index.js", import.meta.url).href}";
      const client = new Client("${cluster.address}", { timeoutMs: 60_000 });
      await client.changes("now").next();
      client.close();`;
    await execute(process.execPath, ["--input-type=module", "--eval", program], { timeout: 90_000 });
  });

  await t.test("has no gap or repeat while each node freezes in turn", async () => {
    const [seen, want]: [bigint[], bigint[]] = [[], []];
    const stop = new AbortController();
    const feed = client.changes("now", { partition: "counted", signal: stop.signal });
    await feed.next();
    for (const { pid } of nodes) {
      process.kill(pid, "SIGSTOP");
      try {
        want.push(...(await client.commit(new Txn("counted").add("n", 1))).counters);
        while (seen.length < want.length) {
          const { transactions } = (await feed.next()).value ?? assert.fail("the feed has ended");
          seen.push(...transactions.flatMap(({ changes }) => changes.map((c) => c.counter)));
        }
      } finally {
        process.kill(pid, "SIGCONT");
      }
      await catena("wait", "--cluster", cluster.address, "--timeout", "1m");
    }
    assert.deepEqual(seen, want);
    stop.abort();
    for await (const { transactions } of feed) assert.deepEqual(transactions, []);
  });
});

import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";
import {
  absent,
  atLeast,
  atMost,
  Client,
  exists,
  namedId,
  newExpiringId,
  Txn,
  valueIs,
  versionIs,
  type Item,
  type RequestId,
  type Run,
} from "../src/index.js";
import { Cluster } from "./cluster.js";

const cluster = await Cluster.start("--nodes", "3");
after(() => cluster.stop());
const client = new Client(cluster.address, { timeoutMs: 60_000 });

const contents = (items: Item[]) => items.map((item) => [item.keyBytes, item.content]);
const times = <T>(length: number, make: (i: number) => Promise<T>) => Promise.all(Array.from({ length }, (_, i) => make(i)));

test("a printed item shows text as text, and other bytes as bytes", async ({ name }) => {
  await client.commit(new Txn(name).put("name", "Zoë").put("save", Buffer.of(0xfe)));
  const printed = inspect(await client.scanAll(name), { breakLength: Infinity });
  assert.match(printed, /content: 'Zoë'.*key: 'name'.*content: <Buffer fe>.*key: 'save'/s);
});

test("a commit runs once for its ID", async ({ name }) => {
  const txn = new Txn(name)
    .setCounter("gold", 2n ** 62n)
    .spend("gold", 1)
    .put("sword", "\uFEFFsteel");
  const result = await client.commit(txn);
  assert.deepEqual([result.counters, result.replay], [[2n ** 62n, 2n ** 62n - 1n], false]);
  assert.deepEqual(await client.commit(txn), { ...result, replay: true });
  assert.deepEqual(await client.resolve(name, JSON.parse(JSON.stringify(txn.id)) as RequestId), { ...result, replay: true });
  await assert.rejects(client.commit(new Txn(name).withId(txn.id).delete("gold")), { outcome: "INVALID", reason: "ID_REUSED" });

  const [sword, nothing] = [await client.get(name, "sword"), await client.get(name, "nothing")];
  assert.deepEqual([sword.text, sword.version, nothing.exists, nothing.counter], ["\uFEFFsteel", result.version, false, 0n]);
  assert.throws(() => sword.counter, /holds bytes/);
  assert.equal(client.clusterId, (await cluster.status()).cluster);

  const late = new Txn(name).withId(newExpiringId()).delete("gold");
  await assert.rejects(client.resolve(name, late.id), { outcome: "REFUSED", reason: "CANCELLED" });
  await assert.rejects(client.commit(late), { reason: "CANCELLED", replay: true });
});

test("a peek leaves an ID free, and later shows what its commit got", async ({ name }) => {
  const txn = new Txn(name).put("sword", "steel").get("sword").delete("sword").get("sword");
  await assert.rejects(client.peek(name, txn.id), { outcome: "UNKNOWN", reason: "NO_OUTCOME" });
  const result = await client.commit(txn);
  assert.deepEqual(
    result.values.map((value) => value.text),
    ["steel", undefined],
  );
  assert.deepEqual(await client.peek(name, txn.id), { ...result, replay: true });
});

test("conditions refuse as rules, and conflict as guards", async ({ name }) => {
  const { version } = await client.commit(new Txn(name).setCounter("n", 5).put("k", "v"));
  const sound = [exists("k"), absent("x"), versionIs("k", version), valueIs("k", "v"), atLeast("n", 5), atMost("n", 5)];
  const broken = {
    MISSING: exists("x"),
    EXISTS: absent("k"),
    VERSION_DIFFERS: versionIs("k", 0n),
    VALUE_DIFFERS: valueIs("k", ""),
    BELOW_FLOOR: atLeast("n", 6),
    ABOVE_CEILING: atMost("n", 4),
  };
  for (const [reason, condition] of Object.entries(broken)) {
    await assert.rejects(client.commit(new Txn(name).require(...sound, condition)), { outcome: "REFUSED", reason, op: 6 });
    await assert.rejects(client.commit(new Txn(name).guard(...sound, condition)), { outcome: "CONFLICT", reason, op: 6 });
  }
  await assert.rejects(client.commit(new Txn(name).add("n", 1, { ceiling: 5 })), { reason: "ABOVE_CEILING" });
  await assert.rejects(client.commit(new Txn(name).add("n", -6, { floor: 0 })), { reason: "BELOW_FLOOR" });
});

/* eslint-disable @typescript-eslint/no-unsafe-never -- these are the values that the types rule out */
test("bad and unset values are invalid, and change nothing", async ({ name }) => {
  const unset = undefined as never;
  await assert.rejects(client.resolve(name, namedId("é".repeat(65))), { outcome: "INVALID" });
  const mistakes: ((txn: Txn) => Txn)[] = [
    ...[unset, NaN, 1.5, -1, 2 ** 53, 2n ** 63n, "5" as never].map((price) => (txn: Txn) => txn.spend("gold", price)),
    ...[unset, "", "\uD800", "k".repeat(1025)].map((key) => (txn: Txn) => txn.deletePrefix(key)),
    ...[unset, namedId(""), namedId(unset), { uuid: "" }, "order" as never].map((id) => (txn: Txn) => txn.withId(id)),
    ...[unset, Buffer.alloc(5 << 20), Buffer.alloc(20 << 20)].map((value) => (txn: Txn) => txn.put("k", value)),
    (txn) => txn.add("gold", -9, { floor: unset }),
    (txn) => txn.add("gold", -9, { flor: 0 } as never),
    ...[0, null, [0]].map((floor) => (txn: Txn) => txn.add("gold", -19, floor as never)),
    ...[0, null, 5000].map((lifetime) => (txn: Txn) => txn.put("k", "v", lifetime as never)),
    (txn) => txn.require(unset),
    (txn) => txn.delete(unset),
  ];
  await Promise.all(
    mistakes.map((make) => assert.rejects(client.commit(make(new Txn(name).add("gold", 9))), { outcome: "INVALID" })),
  );
  await assert.rejects(client.scanAll(name, { prefix: unset }), { outcome: "INVALID" });
  await assert.rejects(client.scan(name, { limit: -1 }).next(), { outcome: "INVALID" });
  await assert.rejects(
    client.updateWithId(name, unset, () => assert.fail()),
    { outcome: "INVALID" },
  );
  assert.deepEqual(await client.scanAll(name), []);
});

test("options of the wrong shape widen nothing", async ({ name }) => {
  const ranges = ["alice/", Buffer.from("alice/"), [], null, 0, { prefx: "alice/" }, { limit: undefined }] as never[];
  const feeds = [{ partitionPrefixes: undefined }, { partitionPrefixes: [] }, { partitions: ["a/"] }, "realm"] as never[];
  const mistakes = [
    ...[...ranges, { partition: "other" } as never].flatMap((range) => [
      () => client.update(name, (run) => run.scan(range)),
      () => client.scanAll(name, range),
      () => client.scan(name, range).next(),
      () => client.count(name, range),
    ]),
    ...ranges.map((range) => () => client.read(name, { scan: [range] })),
    ...([{ guards: undefined }, { guard: [exists("k")] }] as object[]).map(
      (more) => () => client.read(name, { get: ["k"], ...more }),
    ),
    ...feeds.map((options) => () => client.changes("now", options).next()),
    () => client.get(name, "k", 5000 as never),
    () => namedId("order", 5000 as never),
    () => namedId("order", { keepMs: undefined as never }),
    () => new Client("127.0.0.1:1", { clusterID: "misspelt" } as never),
  ];
  for (const [i, mistake] of mistakes.entries()) {
    const refusal = { outcome: "INVALID", message: /option/ };
    await assert.rejects(async () => await mistake(), refusal, `${i}: ${mistake.toString()}`);
  }
});
/* eslint-enable @typescript-eslint/no-unsafe-never */

test("a scan shows no part of a trade that commits meanwhile", async ({ name }) => {
  await times(2500, (i) => client.commit(new Txn(name).add(`m${i}`, 1)));
  await client.commit(new Txn(name).put("alice/sword", "steel"));
  const swords = [];
  for await (const { key } of client.scan(name)) {
    if (key === "alice/sword") await client.commit(new Txn(name).move(key, "zoe/sword"));
    if (key.endsWith("sword")) swords.push(key);
  }
  assert.deepEqual(swords, ["alice/sword"]);
});

test("scans take as many pages as they need", async ({ name }) => {
  const keys = Array.from({ length: 40_000 }, (_, i) => Buffer.of(0xff, i >> 8, i & 0xff));
  await Promise.all(keys.map((key) => client.commit(new Txn(name).add(key, 1))));
  assert.deepEqual(
    contents(await client.scanAll(name, { prefix: Buffer.of(0xff) })),
    keys.map((key) => [key, 1n]),
  );
  assert.equal(await client.count(name, { start: Buffer.of(0xff, 1) }), keys.length - 256);
  for (const way of ["scan", "browse"] as const) {
    const seen = [];
    for await (const item of client[way](name, { start: Buffer.of(0xff, 1), limit: 2500 })) seen.push(item.keyBytes);
    assert.deepEqual(seen, keys.slice(256, 2756));
    const last = [];
    for await (const item of client[way](name, { reverse: true, limit: 2500 })) last.push(item.keyBytes);
    assert.deepEqual(last, keys.slice(-2500).reverse());
  }
});

test("the largest values go both ways, many at once", async ({ name }) => {
  await times(8, async (i) => {
    const save = randomBytes(4 << 20);
    await client.commit(new Txn(name).put(`save${i}`, save));
    assert.ok((await client.get(name, `save${i}`)).bytes?.equals(save));
  });
});

test("rival updates lose no change, and reads that start together see one state", async ({ name }) => {
  await times(8, async () => {
    for (let i = 0; i < 10; i++) {
      await client.update(name, async (run) => {
        const [a, b] = await Promise.all([run.get("a"), run.get("b")]);
        assert.equal(a.counter + b.counter, 0n);
        run.setCounter("a", a.counter + 1n).setCounter("b", b.counter - 1n);
      });
    }
  });
  assert.equal((await client.get(name, "a")).counter, 80n);
});

test("a key that appears in a scanned range makes the update run again", async ({ name }) => {
  await client.update(name, async (run) => {
    const bag = await run.scan({ prefix: "bag/" });
    if (bag.length === 0) await client.commit(new Txn(name).put("bag/sword", ""));
    run.setCounter("count", bag.length);
  });
  assert.equal((await client.get(name, "count")).counter, 1n);
});

test("a run takes keys from a queue with one guard for each", async ({ name }) => {
  const fill = new Txn(name);
  for (let i = 100; i < 300; i++) fill.put(`queue/${i}`, "");
  await client.commit(fill);
  await client.update(name, async (run) => {
    for (let i = 0; i < 160; i++) for (const { key } of await run.scan({ prefix: "queue/", limit: 1 })) run.delete(key);
  });
  assert.equal((await client.scanAll(name, {}))[0]?.key, "queue/260");
});

test("an update with an ID has its first outcome for good", async ({ name }) => {
  const [idle, failed] = [namedId("idle"), namedId("failed")];
  let leaked: Run | undefined;
  await client.updateWithId(name, idle, (run) => (leaked = run));
  assert.throws(() => leaked?.add("gold", 1), /await is missing/);
  assert.ok((await client.updateWithId(name, idle, (run) => run.add("gold", 1))).replay);
  await assert.rejects(
    client.updateWithId(name, failed, () => assert.fail("no")),
    { message: "no" },
  );
  await assert.rejects(
    client.updateWithId(name, failed, () => assert.fail("no")),
    { reason: "CANCELLED" },
  );
  await assert.rejects(
    client.updateWithId(name, failed, (run) => run.add("gold", 1)),
    { reason: "CANCELLED" },
  );
  assert.deepEqual(await client.scanAll(name), []);
});

test("a run sees what its commit will leave", async ({ name }) => {
  let draws = 0;
  const pick = <T>(choices: readonly T[]) =>
    choices[createHash("sha256").update(String(draws++)).digest().readUInt32BE() % choices.length] as T;
  // UTF-16 and UTF-8 sort the last two differently.
  const keys = ["a", "a/1", "a/2", "a/3", "b", "b/1", "b/\uFFFD", "b/😀"];
  async function change(run: Run): Promise<void> {
    const [key, other] = [pick(keys), pick(keys)];
    const [item, target] = await run.getMany([key, other]);
    pick([
      () => run.put(key, other),
      () => run.setCounter(key, 5),
      () => typeof item.content !== "object" && run.add(key, 3).spend(key, 1),
      () => item.exists && !target.exists && run.move(key, other),
      () => pick([() => run.delete(key), () => run.deletePrefix(key), () => key === "a" && run.clearPartition()])(),
    ])();
  }
  for (let round = 0; round < 150; round++) {
    const scan = {
      prefix: pick(["", "", "a", "b/"]),
      start: pick(["", "a/2"]),
      end: pick(["", "b/😀"]),
      reverse: pick([false, true]),
      limit: pick([0, 1, 3]),
    };
    let foreseen: Item[] = [];
    await client.update(name, async (run) => {
      for (let i = 0; i < 4; i++) await change(run);
      foreseen = [...(await run.scan(scan)), ...(await run.getMany(keys))];
    });
    const { items, pages } = await client.read(name, { scan: [scan], get: keys });
    assert.deepEqual(contents(foreseen), contents([...pages.flatMap((page) => page.items), ...items]));
  }
});

test("a key expires, unless it is renewed", async ({ name }) => {
  const [hour, far] = [{ ttlMs: 3_600_000 }, new Date("2100-01-01")];
  await client.commit(new Txn(name).put("a", "1", hour).put("b", "2", hour).add("c", 3).expireAt("c", far).persist("b"));
  const [a, b, c] = await client.scanAll(name, {});
  assert.deepEqual([a?.expiresAt && a.expiresAt > new Date(), b?.expiresAt, c?.expiresAt], [true, undefined, far]);
  await client.update(name, async (run) => {
    assert.deepEqual((await run.get("c")).expiresAt, far);
    const renewed = await run.renew("c", { ttlMs: 1 }).get("c");
    assert.deepEqual([renewed.counter, renewed.expiresAt], [3n, undefined]);
  });
  while ((await client.get(name, "c")).exists);
  await assert.rejects(client.commit(new Txn(name).renew("c", hour)), { outcome: "REFUSED", reason: "MISSING" });
  for (const lifetime of [{ ttl: 5 }, { ttlMs: undefined }, { ttlMs: 0 }, 5, null]) {
    await assert.rejects(client.commit(new Txn(name).put("a", "", lifetime as never)), { outcome: "INVALID" });
  }
});

test("an ID that an update has cancelled ends like any other", async () => {
  const claim = (fn: (run: Run) => unknown) => client.updateWithId("daily", namedId("reward", { keepMs: 3000 }), fn);
  await assert.rejects(claim(() => Promise.reject(new Error("the bag is full"))));
  const deadline = Date.now() + 60_000;
  while (!(await claim((run) => run.add("gold", 1)).catch(() => undefined))) {
    assert.ok(Date.now() < deadline, "the cancellation does not end");
    await sleep(50);
  }
});

test("a run scans more moved values than one reply holds", async ({ name }) => {
  const slots = [1, 2, 3];
  for (const i of slots) await client.commit(new Txn(name).put(`guest/${i}`, Buffer.alloc(3 << 20, i)));
  await client.update(name, async (run) => {
    for (const i of slots) run.move(`guest/${i}`, `alice/${i}`);
    assert.deepEqual(
      (await run.scan({ prefix: "alice/" })).map((item) => [item.key, (item.content as Uint8Array)[0]]),
      slots.map((i) => [`alice/${i}`, i]),
    );
  });
});

test("adjoining pages count as one range", async () => {
  const p = "adjoining";
  await client.commit(new Txn(p).put("a", "").put("b", "").put("c", ""));
  await client.update(p, async (run) => {
    for (const range of [{ start: "b", end: "c" }, { end: "b" }, { start: "c" }]) await run.scan(range);
    for (let i = 0; i < 999; i++) run.put(String(i), "");
  });
});

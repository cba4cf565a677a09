// The rules on unknown outcomes, against a node that follows a script.
import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Outcome, type Call } from "../src/gen/catena/v1/catena_pb.js";
import { CatenaError, Client, namedId, Txn, WrongClusterError, type Run } from "../src/index.js";
import { applied, failure, fakeNode, snapshot, type Reply } from "./fake.js";

const [unknown, overloaded, frozen] = [failure("UNKNOWN"), failure("RETRYABLE", "OVERLOADED"), failure("RETRYABLE", "FROZEN")];
const [conflict, invalid] = [failure("CONFLICT", "VERSION_DIFFERS"), failure("INVALID", "BAD_REQUEST")];
const [refused, cancelled] = [failure("REFUSED", "BELOW_FLOOR"), failure("REFUSED", "CANCELLED")];

const reward = () => new Txn("p").add("gold", 1);

function ending(call: Promise<unknown>): Promise<string> {
  return call.then(
    () => "APPLIED",
    (error: unknown) => (error instanceof CatenaError ? error.outcome : String(error)),
  );
}

const commits: Record<string, [Reply[], string]> = {
  "is sent again until it is applied": [[overloaded, "hang up", unknown, applied], "APPLIED"],
  "ends at once in a freeze": [[frozen], "RETRYABLE"],
  "in doubt stays so in a freeze": [["hang up", frozen], "UNKNOWN"],
  "in doubt stays so after a conflict": [[unknown, conflict], "UNKNOWN"],
  "in doubt stays so if it is found invalid": [["hang up", invalid], "UNKNOWN"],
  "in doubt is settled by a refusal": [["hang up", refused], "REFUSED"],
  "in doubt is settled by another body under its ID": [[unknown, failure("INVALID", "ID_REUSED")], "INVALID"],
  "in doubt may be too old": [[unknown, failure("TOO_OLD")], "TOO_OLD"],
  "with an outcome that the client does not know is unknown": [[failure("OUTCOME_UNSPECIFIED")], "UNKNOWN"],
  "leaves a stream that answers only pings": [["silence", applied], "APPLIED"],
};
for (const [name, [replies, want]] of Object.entries(commits)) {
  test(`a commit ${name}`, async (t) => {
    const { address, calls } = await fakeNode(t, replies);
    assert.equal(await ending(new Client(address, { timeoutMs: 60_000 }).commit(reward())), want);
    assert.deepEqual(
      calls.map((call) => call.request),
      replies.map(() => calls[0]?.request),
    );
  });
}

test("a commit has the ID of the moment at which it was made, and another keep makes no other", async (t) => {
  const { address, calls } = await fakeNode(t, [applied, applied, "hang up", frozen]);
  const [client, txn] = [new Client(address, { timeoutMs: 60_000 }), reward()];
  await Promise.all(["a", "b"].map((name) => client.commit(txn.withId(namedId(name)))));
  assert.deepEqual(
    calls.map(({ request }) => request.case === "commit" && request.value.requestId.value),
    ["a", "b"],
  );
  for (const keepMs of [60_000, 70_000])
    assert.equal(await ending(client.commit(txn.withId(namedId("c", { keepMs })))), "UNKNOWN");
});

test("a call with no time left keeps the doubt", async (t) => {
  const [client, txn] = [new Client((await fakeNode(t, [unknown, frozen])).address), reward()];
  const endings = [];
  for (const timeoutMs of [0, 60_000, -1]) endings.push(await ending(client.commit(txn, { timeoutMs })));
  assert.deepEqual(endings, ["RETRYABLE", "UNKNOWN", "UNKNOWN"]);
});

test("an update that gives up takes the offer to its resolve", async (t) => {
  const { address, calls } = await fakeNode(t, [
    { case: "failure", value: { outcome: Outcome.UNKNOWN, beginAtMs: 1000n } },
    applied,
  ]);
  await new Client(address, { timeoutMs: 60_000 }).updateWithId("p", namedId("order"), () => assert.fail());
  const request = calls.at(-1)?.request;
  assert.equal(request?.case === "resolve" && request.value.beganAtMs, 1000n);
});

test("an invalid update leaves its ID free", async (t) => {
  const { address, calls } = await fakeNode(t, [conflict]);
  const client = new Client(address, { timeoutMs: 60_000 });
  function* lazy(run: Run) {
    yield run.add("gold", 1);
  }
  for (const fn of [(run: Run) => run.spend("gold", 0.5), lazy])
    assert.equal(await ending(client.updateWithId("p", namedId("order"), fn)), "INVALID");
  assert.ok(calls.every(({ request }) => request.case === "commit" && request.value.ops.length === 0));
});

test("every attempt and run of a call says when the call began", async (t) => {
  const { address, calls } = await fakeNode(t, ["hang up", conflict, applied]);
  const run = async (run: Run) => {
    await sleep(3);
    run.add("gold", 1);
  };
  await new Client(address, { timeoutMs: 60_000 }).updateWithId("p", namedId("order", { keepMs: 60_000 }), run);
  const times = calls.map(({ request }) => (request.case === "commit" ? request.value.beganAtMs : undefined));
  assert.ok(times[0]);
  assert.deepEqual(times, [times[0], times[0], times[0]]);
});

test("a call begins again when it is asked to, unless it is in doubt", async (t) => {
  const later = (beginAtMs: bigint): Reply => ({ case: "failure", value: { outcome: Outcome.TOO_OLD, beginAtMs } });
  const { address, calls } = await fakeNode(t, [later(5n), unknown, frozen, later(6n)]);
  const [client, txn] = [new Client(address, { timeoutMs: 60_000 }), reward().withId(namedId("order"))];
  assert.deepEqual([await ending(client.commit(txn)), await ending(client.commit(txn))], ["UNKNOWN", "TOO_OLD"]);
  const [own, ...times] = calls.map(({ request }) => (request.case === "commit" ? request.value.beganAtMs : undefined));
  assert.ok(own);
  assert.deepEqual(times, [5n, 5n, 5n]);
});

test("a call takes one offer at most, over all its commits and runs", async (t) => {
  const later = (beginAtMs: bigint): Reply => ({ case: "failure", value: { outcome: Outcome.TOO_OLD, beginAtMs } });
  const replies = [later(5n), conflict, later(6n), applied];
  const [forTxn, forUpdate] = [await fakeNode(t, replies), await fakeNode(t, replies)];
  const [client, txn] = [new Client(forTxn.address, { timeoutMs: 60_000 }), reward().withId(namedId("order"))];
  assert.deepEqual([await ending(client.commit(txn)), await ending(client.commit(txn))], ["CONFLICT", "TOO_OLD"]);
  const updater = new Client(forUpdate.address, { timeoutMs: 60_000 });
  assert.equal(await ending(updater.updateWithId("p", namedId("order"), (run) => run.add("gold", 1))), "TOO_OLD");
  for (const { calls } of [forTxn, forUpdate]) assert.deepEqual(beginnings(calls).slice(1), [5n, 5n]);
});

function beginnings(calls: Call[]): (bigint | undefined)[] {
  return calls.flatMap(({ request }) =>
    request.case === "commit" || request.case === "resolve" ? [request.value.beganAtMs] : [],
  );
}

test("an update in doubt trusts a cancellation only if its ID cannot have been forgotten", async (t) => {
  for (const [resolved, want] of [
    [cancelled, "Error: sold out"],
    [failure("TOO_OLD"), "TOO_OLD"],
  ] as const) {
    const { address, calls } = await fakeNode(t, [unknown, conflict, resolved]);
    let runs = 0;
    const update = new Client(address, { timeoutMs: 60_000 }).updateWithId("p", namedId("order", { keepMs: 60_000 }), (run) => {
      if (runs++ > 0) throw new Error("sold out");
      run.add("gold", 1);
    });
    assert.equal(await ending(update), want);
    const [resolve, [began]] = [calls[2]?.request, beginnings(calls)];
    assert.ok(began && resolve?.case === "resolve");
    assert.deepEqual([resolve.value.beganAtMs, resolve.value.keepIdMs], [began, 60_000n]);
  }
});

test("no look at its ID moves the beginning of an update in doubt", async (t) => {
  const later: Reply = { case: "failure", value: { outcome: Outcome.TOO_OLD, beginAtMs: 5n } };
  const { address, calls } = await fakeNode(t, [unknown, conflict, conflict, later, conflict, applied]);
  let runs = 0;
  const update = new Client(address, { timeoutMs: 60_000 }).updateWithId("p", namedId("order"), async (run) => {
    if (++runs === 2) await run.get("level");
    run.add("gold", 1);
  });
  assert.equal(await ending(update), "TOO_OLD");
  assert.equal(new Set(beginnings(calls)).size, 1);
});

test("a Txn takes its beginning and its doubt to any client, until it gets another ID", async (t) => {
  const { address, calls } = await fakeNode(t, [unknown, frozen]);
  const [txn, endings] = [reward(), new Array<string>()];
  for (const name of ["order", "order", "next"]) {
    endings.push(await ending(new Client(address, { timeoutMs: 60_000 }).commit(txn.withId(namedId(name)))));
    await sleep(3);
  }
  assert.deepEqual(endings, ["UNKNOWN", "UNKNOWN", "RETRYABLE"]);
  assert.deepEqual(
    beginnings(calls).map((at, _, [first]) => at === first),
    [true, true, true, false],
  );
});

test("a Txn remembers its doubt from one commit to the next", async (t) => {
  const [client, txn] = [new Client((await fakeNode(t, [unknown, frozen])).address), reward()];
  await assert.rejects(client.commit(txn), { outcome: "UNKNOWN", id: txn.id });
  await assert.rejects(client.commit(txn), { outcome: "UNKNOWN" });
  await assert.rejects(client.commit(reward()), { outcome: "RETRYABLE" });
  await assert.rejects(client.resolve("p", namedId("order")), { outcome: "UNKNOWN" });
});

for (const how of ["deadline", "abort", "close"]) {
  test(`at a ${how}, only a write that was sent is unknown`, async (t) => {
    const { address, calls } = await fakeNode(t, [applied, "silence"]);
    const [client, stop] = [new Client(address), new AbortController()];
    await client.commit(reward());
    const options = { signal: stop.signal, timeoutMs: how === "deadline" ? 1500 : 60_000 };
    const endings = [ending(client.commit(reward(), options)), ending(client.get("p", "gold", options))];
    if (how !== "deadline") {
      while (calls.length < 3) await sleep(1);
      const unsent = ending(client.commit(reward(), options));
      if (how === "abort") stop.abort();
      else client.close();
      assert.equal(await unsent, "RETRYABLE");
      assert.equal(await ending(client.commit(reward(), options)), "RETRYABLE");
    }
    assert.deepEqual(await Promise.all(endings), ["UNKNOWN", "RETRYABLE"]);
    await sleep(50);
    assert.equal(calls.length, 3);
  });
}

// Each run reads a key. It then writes, unless `then` says otherwise for that run.
const updates: Record<
  string,
  { shared?: true; then?: ("write" | "throw" | "bad value")[]; replies: Reply[]; calls: string; want: string }
> = {
  "runs again after a conflict": {
    replies: [snapshot, conflict, snapshot, applied],
    calls: "read commit read commit",
    want: "APPLIED",
  },
  "that throws sends nothing": { then: ["throw"], replies: [snapshot], calls: "read", want: "Error: no" },
  "that throws in doubt ends as the earlier run did": {
    then: ["write", "throw"],
    replies: [snapshot, unknown, conflict, snapshot, applied],
    calls: "read commit commit read resolve",
    want: "APPLIED",
  },
  "that throws in doubt first cancels its ID": {
    then: ["write", "throw"],
    replies: [snapshot, unknown, conflict, snapshot, cancelled],
    calls: "read commit commit read resolve",
    want: "Error: no",
  },
  "that throws in doubt and cannot ask is unknown": {
    then: ["write", "throw"],
    replies: [snapshot, unknown, conflict, snapshot, frozen],
    calls: "read commit commit read resolve",
    want: "UNKNOWN",
  },
  "in doubt resolves before it reports a bad value": {
    then: ["write", "bad value"],
    replies: [snapshot, unknown, conflict, snapshot, applied],
    calls: "read commit commit read resolve",
    want: "APPLIED",
  },
  "with an ID resolves it when it throws": {
    shared: true,
    then: ["throw"],
    replies: [snapshot, applied],
    calls: "read resolve",
    want: "APPLIED",
  },
  "with an ID looks at it when a read fails": {
    shared: true,
    replies: [invalid, applied],
    calls: "read commit",
    want: "APPLIED",
  },
  "with an ID looks at it when a read conflicts": {
    shared: true,
    replies: [conflict, refused],
    calls: "read commit",
    want: "REFUSED",
  },
  "with a free ID reports a failed read": { shared: true, replies: [invalid, conflict], calls: "read commit", want: "INVALID" },
  "with an ID that it cannot look at is unknown": {
    shared: true,
    replies: [failure("RETRYABLE", "NOT_RESTORED")],
    calls: "read commit",
    want: "UNKNOWN",
  },
};
for (const [name, { shared, then = [], replies, calls, want }] of Object.entries(updates)) {
  test(`an update ${name}`, async (t) => {
    const node = await fakeNode(t, replies);
    const client = new Client(node.address);
    async function fn(run: Run): Promise<void> {
      const step = then.shift();
      await run.get("gold");
      if (step === "throw") throw new Error("no");
      run.add("gold", step === "bad value" ? NaN : 1);
    }
    assert.equal(await ending(shared ? client.updateWithId("p", namedId("order"), fn) : client.update("p", fn)), want);
    assert.equal(node.calls.map((call) => call.request.case).join(" "), calls);
  });
}

test("a client leaves a node that cannot reach the shard", async (t) => {
  const replies: Reply[][] = [[applied], [applied]];
  const nodes = await Promise.all(replies.map((script) => fakeNode(t, script)));
  const client = new Client(nodes.map((node) => node.address).join(), { timeoutMs: 60_000 });
  await client.commit(reward());
  replies[nodes.findIndex((node) => node.calls.length > 0)]?.push(failure("RETRYABLE", "DEADLINE"));
  assert.equal(await ending(client.commit(reward())), "APPLIED");
});

test("no call goes to another cluster", async (t) => {
  const [ours, theirs] = [await fakeNode(t, [applied]), await fakeNode(t, [applied], "theirs")];
  const both = `${theirs.address},${ours.address}`;
  await assert.rejects(new Client(both).commit(reward()), WrongClusterError);
  await assert.rejects(new Client(theirs.address, { clusterId: "ours" }).commit(reward()), WrongClusterError);
  await new Client(both, { clusterId: "ours" }).commit(reward());
  assert.deepEqual([ours.calls.length, theirs.calls.length], [1, 0]);
  assert.throws(() => new Client(both, { clusterId: "" }), /clusterId is empty/);
  assert.throws(() => new Client(`http://${ours.address}`), /is not HOST:PORT/);
});

test("a lone node is believed only if it knows the silent ones", async (t) => {
  const blank = await fakeNode(t, [], "");
  const [stranger, survivor] = [await fakeNode(t, [applied], "theirs"), await fakeNode(t, [applied], "ours", [blank.address])];
  const beside = ({ address }: { address: string }) =>
    new Client(`${address},${blank.address.replace("127.0.0.1", "localhost")}`);
  await assert.rejects(beside(stranger).commit(reward(), { timeoutMs: 2000 }), {
    outcome: "RETRYABLE",
    message: /too few addresses/,
  });
  await beside(survivor).commit(reward());
  assert.deepEqual([stranger.calls.length, survivor.calls.length], [0, 1]);
});

test("a retired cluster is the wrong one", async (t) => {
  await assert.rejects(new Client((await fakeNode(t, [applied], "retired:ours")).address).commit(reward()), WrongClusterError);
});

test("a name's stale record leads no call to another cluster", async (t) => {
  const theirs = await fakeNode(t, [applied], "theirs");
  const port = Number(theirs.address.split(":")[1]);
  const ours = await fakeNode(t, [applied], "ours", [], { host: "127.0.0.2", port });
  t.mock.method(dns, "lookup", () => Promise.resolve(["127.0.0.1", "127.0.0.2"].map((address) => ({ address, family: 4 }))));
  await assert.rejects(new Client(`localhost:${port}`).commit(reward()), WrongClusterError);
  for (let i = 0; i < 8; i++) await new Client(`localhost:${port}`, { clusterId: "ours" }).commit(reward());
  assert.deepEqual([ours.calls.length, theirs.calls.length], [8, 0]);
});

test("a Txn is one call, whatever its commits end as", async (t) => {
  const later: Reply = { case: "failure", value: { outcome: Outcome.TOO_OLD, beginAtMs: 5n } };
  const { address, calls } = await fakeNode(t, [frozen, applied, later, applied]);
  const [client, txn] = [new Client(address, { timeoutMs: 60_000 }), reward().withId(namedId("order"))];
  for (const want of ["RETRYABLE", "APPLIED", "TOO_OLD"]) {
    assert.equal(await ending(client.commit(txn)), want);
    await sleep(3);
  }
  assert.equal(new Set(beginnings(calls)).size, 1);
});

test("a fast clock says nothing of a shared ID", async (t) => {
  const ahead = failure("INVALID", "CLOCK_AHEAD");
  const { address } = await fakeNode(t, [ahead, ahead]);
  const update = new Client(address, { timeoutMs: 60_000 }).updateWithId("p", namedId("order"), (run) => run.add("gold", 1));
  assert.equal(await ending(update), "UNKNOWN");
});

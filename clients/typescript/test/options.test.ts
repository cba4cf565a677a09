import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client, Txn } from "../src/index.js";
import { Cluster } from "./cluster.js";

const cluster = await Cluster.start("--nodes", "3");
after(() => cluster.stop());
const client = new Client(cluster.address, { timeoutMs: 60_000 });

test("options may be the getters of a class", async ({ name }) => {
  class Player {
    readonly #name = "alice";
    get prefix() {
      return `${this.#name}/`;
    }
  }
  await client.commit(new Txn(name).add("alice/gold", 1).add("bob/gold", 1));
  const inherited = Object.create({ floor: 0 }) as { floor: number };
  await assert.rejects(client.commit(new Txn(name).add("alice/gold", -5, inherited)), { reason: "BELOW_FLOOR" });
  const browsed = [];
  for await (const item of client.browse(name, new Player())) browsed.push(item);
  const scanned = await client.scanAll(name, new Player());
  assert.deepEqual([browsed.length, scanned.length, await client.count(name, new Player())], [1, 1, 1]);
});

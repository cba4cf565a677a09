// A small shop, whose parts are the examples of the manual. It needs a cluster, such as that of `catena up`.
import { CatenaError, Client, namedId, Txn } from "@catena/client";

const client = new Client(process.env.CATENA_CLUSTER ?? "127.0.0.1:7400");

await client.commit(new Txn("realm-9").withId(namedId("opening")).setCounter("alice/gold", 150).put("bob/items/sword", "steel"));

const trade = new Txn("realm-9")
  .withId(namedId("order-8812"))
  .spend("alice/gold", 100)
  .add("bob/gold", 100)
  .move("bob/items/sword", "alice/items/sword");
try {
  const { counters } = await client.commit(trade);
  console.log("Alice has", counters[0], "gold left");
} catch (error) {
  if (!(error instanceof CatenaError && error.outcome === "REFUSED")) throw error;
  console.log("no deal:", error.reason);
}

// The audit: one snapshot has all the gold, and one sword.
const { items } = await client.read("realm-9", { get: ["alice/gold", "bob/gold", "alice/items/sword", "bob/items/sword"] });
const total = items.slice(0, 2).reduce((sum, purse) => sum + purse.counter, 0n);
console.log("all gold:", total, "swords:", items.slice(2).filter((sword) => sword.exists).length);

await client.update("realm-9", async (run) => {
  const bag = await run.scan({ prefix: "alice/items/" });
  if (bag.length >= 20) throw new Error("the bag is full");
  run.put("alice/items/shield", "oak");
});

const gold = await client.get("realm-9", "alice/gold");
console.log("gold:", gold.counter);
for await (const item of client.scan("realm-9", { prefix: "alice/items/" })) {
  console.log(item.key, item.text);
}

import sys

import catena

with catena.Client(sys.argv[1], timeout=60) as client:
    client.commit(catena.Txn("shop").with_id("opening").set_counter("gold/alice", 150).put("items/bob/sword", "steel"))

    for order in ("order-1", "order-1", "order-2"):
        trade = catena.Txn("shop").with_id(order)
        trade.spend("gold/alice", 100).add("gold/bob", 100).move("items/bob/sword", "items/alice/sword")
        try:
            print(order, "leaves Alice", client.commit(trade).counters[0])
        except catena.Refused as refusal:
            print(order, "is refused:", refusal.reason)

    # The audit: one snapshot has all the gold, and one sword.
    gold, items = client.read("shop", scan=[catena.Scan("gold/"), catena.Scan("items/")]).pages
    print("gold:", sum(purse.counter for purse in gold.items), "items:", [item.key for item in items.items])

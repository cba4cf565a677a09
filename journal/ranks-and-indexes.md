# Ranks and indexes

## The problem

A model tester ranked a player among a million by counting the better ones. That gave 4 ranks a second, and ended in a conflict once 38 scores a second changed. Its own tree of counters gave 5,900, but it had to invent it. It also had to keep each index by hand. Only the chosen options were built here.

## The tree

| Option | Verdict |
|---|---|
| Buckets of scores, and a count inside one | A bucket with most of the players is as slow as before |
| 16 branches at each level | A rank takes a scan for each of 16 levels |
| A binary tree over the 64 bits | Only gets, but about 50 for a rank, most for leading zeros |
| A binary tree over the sign, the number of digits and the digits | Chosen. A score in the millions has a path of about 30 steps, half of which need a get, and the other half a credit |

Counters are credited and never read by a writer, so players do not conflict. The price is that one which falls to zero stays, until `Tidy` deletes it.

Equal scores share a rank. Distinct ranks would need a count among the equals, who can be most of the board.

`Around` does not guard what it has read, since the counters near the root change with nearly every score. Each of its reads asks for all that the answer needs, as far as the read before has shown that, and the first to be complete is the answer.

## Speed

`go test -bench . -benchtime 1x ./ranks` loads a million players. For 10 s, 32 callers then ask for five neighbours on each side, while 8 change scores. One run made 1,894 such calls and 521 changes a second, and its audit of 1,000 calls was right. Three nodes, three members and the callers shared two cores of a machine with a load of over 100.

The target of 5,000 a second is not shown. No run was made on an idle machine.

## The index

An index stays in its records' partition, so that a search is one scan and one get of many keys. `Repair` and `Check` run one small update for each record and each entry, so they conflict only with that record's writer. Their speed was not measured.

## Tests

Three faults were put into the ranks and two into the index, one at a time, and a test failed for each.

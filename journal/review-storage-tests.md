# Review of the changes to the storage tests

By the model that fixed the storage bugs, which had written none of these changes. It read every changed or removed line of the tests in `storage`, `wal`, `replica`, `verify`, `ledger`, `room`, `damage` and `shares` since 80ec400, and the earlier commits below.

| Change | Verdict | Done |
|---|---|---|
| `TestFlippedBitsAndLostFiles` takes a failed checksum again (ad43fe0) | **Weaker.** It excused any first failure on a shard that counted as sound, though the reason holds only for a table that a merge has dropped | The second try needs the harmed file to be a table, and gone |
| `TestWithoutACatalog…` no longer asks that a lost database counts as damaged | **Weaker.** The new rule is right: a log with all entries needs no database. But the tests passed with `restsOnDatabase` always false | `TestWithoutACatalogALogWithNoEntryMissesItsDatabase` fails with that fault |
| The catalog is cut to 3 bytes, not 4 | **Weaker.** A cut at the end of a shard's number was no longer tried | That cut is back, beside the other |
| A checksum's error is ignored on a damaged shard (2461f45) | **Weaker.** It was in the helper of all tests, so two damaged shards had equal sums | The helper fails on any damage. Only the test that does the harm accepts it |
| The store's model runs no write while a new head lacks entries (f365829) | As strict. A replica executes only once it leads, so the old test misused the store. 9c2c6fa restored that long writes must end | |
| A stopped log ends the log's comparison (ec89a4a) | As strict. Every caller fails on an error that it has not injected | |
| The room tests run with `--failure-timeout 10s --slow-from 10s` | Never stricter: they had those flags from their first commit. They test the planner's use of room, not the detector. All five passed once with the defaults too, on three crowded cores | |
| The credit's three tests are gone | They went with the credit | |
| The store's model takes `Sum.AddKey` from the product | As strict. It took the hash from there before, and `txn/ranges_test.go` tests it | |
| All others | Names, signatures and format numbers | |

## The seeded test of the work of scans

`TestTheWorkOfScansAndGuardsFollowsTheirRows` existed, and mixed rows on the disk and in memory, deletes and uncommitted changes. Each seed had plenty of memory and one caller. It now also has budgets of 2 and 16 MiB, and two to eight scans that wait for each other. The twelve old seeds are unchanged, and all 24 pass.

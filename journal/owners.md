# Who ends each lock, hold, move and closure

Each command below was killed after a given number of its write calls, on three nodes under trades over two partitions. Afterwards every partition had to take writes, by itself or by the command that the status named. The trades had to add up, and `verify` to pass. All did. A count of write calls only approximates the steps of a protocol.

| State | What ends it | In the status | Points tried |
|---|---|---|---|
| A freeze, or part of one | `thaw` | Yes | 16 of 16 for `freeze`, 22 of 22 for `thaw` |
| A move | The shards, when the command falls silent | As `moving`, in the JSON | 74 of 80 for `reshard`, 42 of 42 for `isolate`, 20 with the command paused, 15 with a head killed too |
| The holds of a commit | Its home's next head | After 2 s | Those 15 kills of a head, at no chosen step |
| The cut of a backup or an export | The nodes | Not looked for; no write waited | 44 of 44 and 46 of 69, and 30 with a backup paused |
| A partition's lock | `reopen`, or the same restore | Yes, but [not in a large cluster](bugs/large-status-hides-closed-partition.md) until now | 39 of 39, 47 of 47 with `--as`, and 17 with the command paused |
| A chain that a halt has closed | `rebuild-membership` | Yes. [Its owner was one leader](bugs/peers-map-keeps-fork-open.md), and is now the service | A change of leader, in the planner's model |
| A shard with two histories | `accept-loss` | Yes | The choice was carried through; no kill |

Not tried here: whole restores and promotions, an archive's writer, drains, `upgrade`, `retire`, surveys and lost ranges, and anything at level 1. `status --json` has no locks or holds; `/v1/overview` has them.

# A whole export's loss goes to every shard

## The problem

After [a check with a gap](traces-go-home.md) a shard goes by the time of its loss. An export had that time in a line for each partition. But a loss can leave a home without a row, and no line can name it. A model tester imported such an export, and the very same update paid a second guest.

## Options

| Option | Result |
|---|---|
| Give every line of a loss to every shard | The import of one partition would put a whole running cluster under the rule. |
| Send each head the record of the gap | Reaches every shard. But it needs level 3 and a new step in the servers, with its own guards against a freeze and a time in the future. Not built. |
| **One more line in a whole export, which the import adopts under a made-up name in each shard** | Chosen. No server changes, no row is stored, and an older command takes it as a line of one partition. |

The names are found by trying numbers, which takes 0.1 to 0.2 s. The price is that the rule is the whole target's, as after an archive's replay.

## What stays

Each of the first two has a test that is expected to fail.

- No made-up name has the hash of an isolated partition. So a home without rows that the target has isolated before the import is missed. The second option would mend that.
- A guest that is imported or copied back after its home's check makes no gap. A trace does not tell its home, and a shard forgets its loss's time when the check ends. A fix would keep that time, and tell all shards of such an arrival.
- Behind a gap, an undated update with a named ID runs. Nothing tells it from a new one, so the only other way is to refuse all such calls for good.

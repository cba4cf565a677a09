# Towards a million seeds with the real store

The aim was a million seeds on the last build. **It was missed:** [a seed costs 0.1 s](simulated-store.md#can-a-seed-be-made-cheap-again), and only the idle time of 24 cores was to be had, for 130 minutes. Seeds 2,000,000 to 2,897,749 each ran once, on the newest build of their time. Ten of these 897,750 failed. None showed that Catena lost a write or gave a wrong answer.

| Build | Seeds | Failed |
|---|---|---|
| 6ae51c89 | 72,000 | 0 |
| 30a24cfd | 12,000 | 2 |
| 799a1353, c9dc8a0c, 8dc714b6 | 55,250, 40,500, 48,500 | 0 |
| cbaf23f6 | 161,000 | 4 |
| db7d0e10, and a draft of 5bf8d37a | 11,750, 13,000 | 0 |
| f5552d09 | 61,500 | 2 |
| A draft of 5cc9a67c | 12,000 | 0 |
| 5cc9a67c | 92,000 | 1 |
| a436c75e | 82,250 | 0 |
| 6dc6b9e8 | 151,750 | 1 |
| **15c4380d, the last** | **84,250** | **0** |

A seed replays only on its build.

| Seed | What it showed |
|---|---|
| 2072642 | [A copy above the folder's level](bugs/copy-above-the-folders-level.md) |
| 2081400 | [No assembler behind a trimmed table](bugs/no-assembler-behind-a-trimmed-table.md) |
| 2235688 | [A dead node that never showed as down](bugs/restarted-joiners-vouch-for-the-dead.md) |
| 2283966 | [A false alarm](bugs/second-recovery-widens-a-rift.md) |
| 2291507, 2351512 | [A gap in the model, and an empty copy left over](bugs/report-before-its-shard.md) |
| 2417444, 2465899 | A gap in the model: its folders remembered no map while the service's state was lost, and so looked like those of release 0.4.0. They now remember each map as it was sent |
| 2554182 | [A discard that never ended](bugs/discard-ordered-to-a-member.md) |
| 2810003 | **It still fails on the last build.** The cluster is not at rest 60 s after the faults. The shard serves, while the service evens out its replicas one at a time, and a joiner takes 17 s to replay 1,672 entries into a database that flushes after every two. With ten times the limit the run passes, and ends 21 s later. The limit stays |
| 3150021, 3172407 | [A rebuild that forgot the added shards](bugs/rebuild-forgets-added-shards.md) |
| 3237453 | A gap in the model: it took a cluster to be at rest with a shard still frozen, and expected keys to expire there. It now thaws the shard first |
| 3268710 | [A half-erased copy that counted as sound](bugs/half-erased-copy.md) |
| 7100005, with 140 nodes and 100 shards | A gap in the model: each probe's writes had the feeds move their floors within a second, which broke the next probe's silence. If no probe is silent for a minute, it now stops them, and demands 5 s without a message |

Seeds 7771300, 7916105, 7057059 and 7960822 pass on the last two builds, though [they now draw other runs](changed-tests.md).

## The weaker tests

Runs with moves have all their faults again, the service may be lost before an added shard opens, and reads get keys with deadlines. Seeds that were picked for those features found [a needless wait for `accept-loss`](bugs/empty-added-shard-recovered-twice.md) and [a starved reclaim](bugs/surveys-starve-a-reclaim.md). Then 9,000 with moves passed.

At first 14 of 400 picked seeds failed. They passed once the simulated operator gave the `accept-loss` that [the manual](../internal/storage/move/README.md#after-a-forced-recovery) asks for, which it does only for an added shard that never opened and is in no memo.

With more faults fewer moves finish. `scripts/remove-rules.py` still noticed each of the 13 rules of moves that I removed, the last at seed 1,690. Members that take keys for due 100 ms early now fail seed 3.

## Seeds from 3,000,000

803,750 more ran on the builds from 2f6b0eb5 to d35c4129. Four failed, and all four are fixed. 3150021 found nodes that forgot added shards, 3268710 [a half-erased copy](bugs/half-erased-copy.md), and 3172407 and 3237453 gaps in the model.
None of the 292,000 on d35c4129, the last build, failed. So a million on one build is still missed.

# The hunt for bugs after 0.6.0

**Superseded in part.** [The known issues](../docs/decide/known-issues.md) list the bugs that are open now.

Model testers had left 90 scripts of open bugs, most of them where two features meet. Each fix has a file in [bugs/](bugs). This entry has what was checked, and what is left. (h) marks what only another model saw.

## The first pass

### New testers

| Part | Code | New bugs (h) |
|---|---|---|
| The core; the clients; the operator's tools | 0.6.0 | 8; 9; 10 |
| IDs and a partition's restore | First fixes | 10 |
| The archive and the feed | First fixes | 8 |
| Membership, links, TLS and scans | First fixes | 7 |
| Several partitions, and refills | Later fixes | 7 |
| IDs again | Later fixes | 10 |
| The archive, moves and the gateway again | Later fixes | 5 |

No tester of a fix came back empty, and over a third of their finds came from the fixes. Both groups of fixes to IDs were broken again. The last fixes to IDs, refills and the standby, and the reload of certificates, have had no tester.

### The scripts

At 6aa4c44f, 188 of the 192 scripts of losses, wrong answers, the feed and earlier fixes held, on a crowded machine.

| The other four | Verdict |
|---|---|
| A retry after the loss of its home | Open |
| An old head names no level | Fixed afterwards, and holds |
| A kept ID after a partition's restore | It uses a name again without a time. A mended copy holds |
| A restore skips a lost shard | It counts an export's lines, which now include IDs. It holds with `--no-ids` |

The seven scripts of guards held at 40b3608a. The scripts of outages were run one by one, mostly by their fixers. That of saves on stalling disks held twice on quiet cores. On crowded ones 0.5.0 failed too. `scripts/upgrade.sh` from 0.6.0 passed its part `plain` with no failed call.

### Cost

At 74054ced the rate at a p99 of 10 ms fell from about 120,000 to about 100,000 trades/s, by interpolation. Which fix costs what was not separated. With two consumers of the feed, one noisy pair of runs had a p99 of 3.9 against 8.8 ms (h).

## The second pass

It began at 35078d48, and the product's only change since f01731c0 undoes one fix.

| Part | Code | New bugs (h) | Left open |
|---|---|---|---|
| The core, with a record | 35078d48 | 3 | Copies that stay during an upgrade |
| The clients and the feed | 35078d48 | 8 | |
| The operator's tools | 35078d48 | 12 | |
| IDs and traces | First fixes | 10 | Commits from level 1; resolves, in part |
| The archive, the feed and `retire` | First fixes | 7, of which 2 are those of the row above | A restore across releases |
| The detector, disks and places | First fixes | 5 | Racks out of step; small writes beside saves |
| IDs, copies and long Commits | Later fixes | 7, and 2 mild | Traces at level 1, and the mild ones |
| Rollbacks of the service, detours and members | Later fixes | 2 | Both |
| Resolves, copies and the archive's format | f01731c0 | 7 | Four. The fix that caused the others was undone |
| The record | 680b0d00 | 1 | Ended names, with members of 0.6.0 |

Again no tester of a fix came back empty. My own fixes to `retire`, the TypeScript feed and long Commits were each broken by a tester, the first two twice. The rules for IDs have grown by stamps, traces and stand-ins, and most new finds lie where those meet a copy, a freeze or a loss.

### Checks, as they first came out

| Check | Result |
|---|---|
| The scripts of losses, wrong answers, the feed and guards, at ddf17e62 | 71 of 72 hold |
| The scripts of earlier fixes, at f106eaf4 | 126 of 127 hold |
| The other two, which the first pass has explained | Their mended copies hold at f01731c0 |
| The scripts of outages, at f01731c0 | 17 of 18 hold. The Go client of 0.5.0 still starves |
| 3,000 new seeds, at f01731c0 | [One fails](bugs/false-alarm-after-two-recoveries.md) |
| CI at c0016b26 | Failed: the simulator did not know guests' traces, and the checker imported an internal package. Both were mended |
| CI at eeb5156d | Passed, in 27 minutes at a load of about 150 |
| `scripts/upgrade.sh` from 0.6.0, part `plain`, and the demo's audit, at f01731c0 | Pass |
| The record against the promises (h) | Ten runs at 680b0d00, with 819,605 calls and 378 faults: no lost write, no stale read, and no doubling at level 2. At level 1, 351 late retries applied again. After `accept-loss`, resolves cancelled 12 IDs that have a part. An earlier run had one early `TOO_OLD` that is not explained |

At 80,000, 110,000 and 140,000 trades/s, the medians of the p99 were 7.0, 10.2 and 14.4 ms, against 7.0, 7.6 and 14.3. By interpolation between medians, the rate at a p99 of 10 ms is about 108,000 trades/s, against 121,000 for 0.6.0. Three pairs of runs of 35078d48 and 6e1909dc showed no difference, so the cost is that of the first pass, or of the last fixes. The peer was not run.

### Decisions

- **`promote` needs `--accept-loss` without proof.** That breaks scripts for a disaster, and so is an upgrade step. A warning had let it lose writes with the exit code 0.
- **An archive gives way to writes on a low disk.** The first fix kept its history even if that stopped the game, which breaks "writes come first". With no room, one of the two must give.
- **[The fix for resolves after a loss](bugs/resolve-after-loss-says-cancelled.md) was undone,** since it doubled a payment that 0.6.0 does not.
- **An export still ends with the certificate that it began under.** Its cut lives on that connection, and it says that it is incomplete.

## The third pass

It began at d656e1be, which CI had refused for [a test that failed now and then](bugs/reshard-refuses-by-a-stale-report.md). The product's only changes since 410155ce undo two fixes.

| Part | Code | New bugs (h) | Left open |
|---|---|---|---|
| The core, with a record of 573,000 calls | d656e1be | 1 | |
| The clients, the feed and the guards | d656e1be | 6 | Memory, in part |
| The operator's tools | d656e1be | 7 | An old standby's refill; a refusal beside a copy, in part |
| Rebuilds, members and the detector | First fixes | 3 | |
| Levels, copies and the feed | First fixes | 4 | |
| IDs after a loss | 1cd79605 | 6, of which 4 are new refusals | All |
| The choice of a history, and `promote` | Later fixes | 4 | Resolves after `recover --without`; a choice that only the leader's memory backs |
| The record | 410155ce | 1: a credit passes a held one that was acknowledged, as in 0.6.0 | That |
| Refills, copies and a head's bounds | 410155ce | 2, from fixes that were undone | |

### Checks, as they first came out

| Check | Result |
|---|---|
| Five runs of CI, beside other load | One passed. The others failed for [a balance that stalled](bugs/first-spike-stands-for-good.md), the stale report, a pointer in the simulator's trace, and twice for [the fix of IDs](ids-after-a-loss.md). Each cause was mended. Two more were stopped for newer commits |
| The scripts of losses, wrong answers, the feed, guards and earlier fixes, at 7affbae8 | 197 of 199 hold. The others are the two that the first pass has explained |
| `scripts/upgrade.sh` from 0.6.0, part `plain`, at 410155ce | Passes |
| 300,000 new seeds, at d656e1be | 27 fail. Four are faults of the model. The others are of three kinds in the product: a late `forget-ids`, which is fixed, and two that are known issues |

[Performance](figures-of-0.6.0.md#since-release-060) has the cost at a481f925, and with `--cross` at 492347cb. Only the third pair had a quiet host. By interpolation it gives about 108,000 trades/s at a p99 of 10 ms, against 130,000 for 0.6.0. The peer was not run.

### Decisions

- **The fix for IDs after a loss stays,** although it brought four wrong refusals. It ends a doubled update and a false cancellation, which are worse.
- **No cluster takes a backup of a higher level.** So the way back to 0.6.0 needs a backup from before `catena upgrade`. Guessing the level from the content had lost a shard.
- **The Go client of 0.5.0 still starves on a held key.** A read that waits only for earlier holds could see a later credit without an earlier one, so the node would have to take it to the head. That is code only for an old program, and was not built.

## Open, beyond the known issues

- Marks for IDs that end at level 1, `txn --keep-id` and lasting marks of resolves were written, but are not in the product. Their first version hung the store's tests (h).
- No fix was built for the retrying proxy, refills of moved ranges, the gateway's two stalls, starved or lagging nodes, or the remaining full disks. Small calls beside saves on stalling disks waited for 24 s again, and the cause is unknown.
- Two of twelve long mixed runs were not whole within 90 s, at loads of 150 to 350, so their records were not judged (h).
- Tests that are weaker than they were ([changed-tests](changed-tests.md)): the checker's record follows no loss at level 2; even counts are demanded only without load; calls that the bench sheds count as no failures; the simulator excuses more `TOO_OLD`; and three of the 15 loosened tests. Seven of those have not been looked at.
- Three tests fail under endless pauses of 450 ms, and `TestTwoCommandsLeaveAStandbyThatNeedsNoArchive` once died with no output (h).
- Leads (h): a resolve's mark can end after an hour; the TypeScript client cancels a kept ID for good on servers of 0.6.0; a denied resolve is unknown in the clients and invalid in JSON; scans over several partitions nearly stop at 2,000 callers; `retire` is audited only afterwards; beside a node of 0.6.0, 7 of 82 oldest starts were too old.
- Not run: the scripts of outages as a set, and five passes of the suite in a row. Most of the 14 weakened promises are as they were.

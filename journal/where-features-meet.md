# The hunt for bugs after 0.6.0

Model testers had left 90 scripts of open bugs, most of them where two features meet. Each fix has a file in [bugs/](bugs). This entry has what was checked, and what is left. (h) marks what only another model saw.

## New testers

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

## The scripts

At 6aa4c44f, 188 of the 192 scripts of losses, wrong answers, the feed and earlier fixes held, on a crowded machine.

| The other four | Verdict |
|---|---|
| A retry after the loss of its home | Open |
| An old head names no level | Fixed afterwards, and holds |
| A kept ID after a partition's restore | It uses a name again without a time. A mended copy holds |
| A restore skips a lost shard | It counts an export's lines, which now include IDs. It holds with `--no-ids` |

The seven scripts of guards held at 40b3608a. The scripts of outages were run one by one, mostly by their fixers. That of saves on stalling disks has no verdict since its fix: 0.5.0 failed too on the crowded machine. `scripts/upgrade.sh` from 0.6.0 passed its part `plain` with no failed call, after the first fixes only.

## Cost

[Performance](../docs/performance.md#since-release-060) has the runs, which were at 74054ced. The rate at a p99 of 10 ms fell from about 120,000 to about 100,000 trades/s, by interpolation. Which fix costs what was not separated. With two consumers of the feed, one noisy pair of runs had a p99 of 3.9 against 8.8 ms (h).

## Open, beyond the known issues

- Many [known issues](../docs/known-issues.md) have no marked test. No fix was tried for the order of times, a retry under a reused name, names in the expiry index, one client's places, or a flapping link.
- If the only entry after a full backup is lost, `restore` fails where it could use the backup before.
- A first `restore --partition` can claim that an earlier one has listed a commit.
- Leads for cures. `promote` after `retire`: `visit` takes a retired cluster for fully archived. A rejected link: `dispatch/detour.go` takes the refusal for the node's own. Slow pages: `Changes` waits also for a shard that is known to be down.
- The simulator runs no restore, replay or cancelled move, and the life of an ID runs on one store only. No run of `promisecheck` mixes all features. Only a few thousand seeds were run.
- A model reviewer found the simulator's `hasSurvivor` weaker than before, and two planted faults that pass ([changed-tests](changed-tests.md)). Of the 15 loosened tests, only that of restores has its faults back.
- Several of the last tests of IDs, refills and the archive were not seen to fail without their fixes.
- The 17 older known issues, the documents' disagreements and the length of the architecture's page are untouched.

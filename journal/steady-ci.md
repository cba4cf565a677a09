# A CI that loses no work

## The problem

Four of eight hand-ins had been refused, and for the last one nobody could say which test had failed. The unchanged 0.8.0 failed one of two runs on a quiet machine, and six tests at a load of 600.

## What changed, and why

**A cluster is patient unless its test injects faults.** Over 200 tests ran with the product's detector, which replaces a node after 100 ms of silence, although they stopped nothing.

| Option | Verdict |
|---|---|
| Make every cluster patient | It would change the timing of the fault tests |
| Mark the tests without faults | They are the majority, and each new test would start out fragile |
| End the patience at the first fault | That needs a restart of the members, which is a fault of its own |
| Patient by default; a test says `InjectsFaults`, and fails if it stops a process without that | Chosen |

One run with the guard on listed the 95 tests that needed the mark. A search of the source for `Kill` and `Pause` had named over 60 too many, mostly tests that stop an archiver. Clusters with a program or commands of their own keep the detector, since they can inject faults that the guard does not see.

**Every cluster takes a turn,** in `New` if its test has none. The earlier objection was a deadlock of tests with two clusters. A test now has its turns once, by its name. The simulator's seeds take six, and everything takes double under the race detector. My first version could still deadlock on few cores, when a test ran itself again in a namespace and the child asked for a turn of its own. A model reviewer found that.

**Tools are pinned and fetched first,** by `.ci/install`, and only downloads are retried. **Every stage runs,** and the last lines name each failed test with its first message, the peak load and the least free disk.

**The upgrade from the last release runs in CI,** in half a minute. Its tests had been behind a tag that nothing ran. Three of them failed at once, since they wanted the old program's commands to work after an upgrade, which is now refused.

## The two tests that had failed

Neither failed again, so both causes are inferred. Each has a fix in the product, and neither test was changed: the open files of checkpoints, and the collector's pace on busy cores.

## Runs

On 32 cores, with nothing else running.

| Commit | Result | Time | Peak load | Disk taken |
|---|---|---|---|---|
| e6c70c55 | One failure: a count of allocations under the race detector, in a test whose server had just got checksums | 22:31 | 124 | 23 GB, with the tools and the build cache |
| b4e77e00 | Passed, with the store's race pass beside that of the backups | 16:39 | 158 | 24 GB, likewise |

## Not done

The aims were five passes in a row and 15 minutes. The race pass of the backups takes 7 to 8 minutes, and had a load of 13 by itself, since seven clusters at once mostly wait. A weight of 1.5 would save about two minutes, but was not tried, since that pass is where tests had timed out. The disk that the tests take by themselves was not measured apart from the build cache.

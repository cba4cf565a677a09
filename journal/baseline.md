# The baseline

**Superseded.** [The page on performance](../docs/decide/performance.md) has the current figures.

The baseline is commit `9b059aca988bbf38cb8b6ad77c020a88988a31ac`, the first at which `catena up` and `catena bench trade` ran trades from start to finish with a passing audit. Later versions are measured against it with the same two commands.

Its `bench trade` keeps 16,384 calls in flight at the peak, which is too few to fill twelve cores. Pass `--in-flight 65536`, the later default, to both sides of a comparison.

## Its first profile

Five nodes on twelve cores at 500,000 trades/s, `perf record` over all twelve, as shares of their time:

| Part | Share |
|---|---|
| Idle | 33% |
| Applying entries, on all three replicas | 14% |
| Executing, on the head | 11% |
| Flushing tables | 3% |
| Go's scheduler | 8% |
| Writing and reading sockets | 10% |
| The log's writer | 2.5% |

Half of applying was waiting for memory, in the loads that touch a batch's rows ahead of use. Other programs ran on the machine, and made up most of the rest. [commit-path.md](commit-path.md) says what followed.

# A joiner stays with a source whose copy only trickles

**Open.**

**Found by** the model tester of the membership service.

**How it showed.** A proxy held one source's copy streams to 20 kB/s, and left its chain's links alone. A shard of 30 MB was not full after a minute, and would have taken 25. It was full 0.8 s after that source was killed. Writes went on, and nothing was lost.

**Cause.** A source is given up only for silence.

**Why there is no fix.** I weighed a least rate, and did not build it. A sound source that serves 100 copies at 1 MiB/s gives each 10 kB/s, which is less than the faulty one did (`TestASlowSourceIsNotTakenForASilentOne`). Giving such a source up would start large copies over without end. A fix needs the source to say how long it has held the stream back itself, or the joiner to try a second source beside the first.

**Test.** `TestASourceThatOnlyTricklesIsGivenUp`, as an expected failure.

# A restore over a slow link failed at every run

Area: backups and archives. State: fixed.

**Found by** the model tester of the tools. 0.4.0 has it too.

**How it showed.** A backup of 70 MiB went from 8 shards into 64 over a link of 4 MB/s. Each of 8 runs ended with "context deadline exceeded", after sending about as much as the backup has.

**Cause.** Each file had a batch of about 1 MiB under way to each of its shards, and each batch has 10 s in all. They shared the link, ran out of time together, and started again together.

**Fix.** The bytes under way have a bound. It starts at one batch, grows by each batch that takes under 2.5 s, and halves at a time-out. A limit on silence in place of the 10 s was rejected: the system's buffers hide a transfer's progress from its sender.

**Failed attempts.** A bound that began only at the first time-out held at 4 MB/s. At 0.7 MB/s it failed three times, probably because the abandoned batches still filled the link. One that counted batches grew on the small ones, and needed a second run there.

**Test.** `TestStepsThatShareASlowLinkAllArrive`. The finder's script takes one run, of 19 s at 4 MB/s and 109 s at 0.7 MB/s.

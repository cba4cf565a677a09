# Manifests and samples of calls took more than the data

Area: memory and overload. State: fixed.

**Found by** a model tester of storage, as two leads. Neither was shown to pass the limit by itself.

**How it showed.** After 130 flushes with long keys, 100 nearly empty replicas had 112 MiB of Pebble's manifests, and `verify` took a node of 128 MiB from 115 to 123. With partition names of 1,000 bytes, the samples of calls had 15 MB.

**Cause.** A manifest grew to 4 MiB, and the one before was kept. Each checkpoint copies it, and each opening replays it. A sample was bounded in calls, and kept whole names.

**Fix.** A manifest is written anew from 256 KiB on. A period's sample has at most 16 KiB of partition names.

**Cost.** A few syncs in some hundred flushes. Where names have over 64 bytes, the rates of `catena partitions` rest on fewer samples.

**Tests.** `TestTheRecordOfPastFlushesStaysShort` and `TestLongNamesMakeTheSampleSmaller`.

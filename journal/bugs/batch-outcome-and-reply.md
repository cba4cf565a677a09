# A batch without room was unknown, and resolves overfilled a reply

Area: the gateway. State: fixed.

**Found by** reading.

**How it showed.** `/v1/batch` answered 500 `UNKNOWN` with the words "nothing happened". A batch of 1,000 resolves, each of an outcome with 1,000 counters, had a reply of 23 MB in JSON, over the limit of 16 MiB.

**Cause.** The request counted as called before the batch had found room for its calls. A resolve took no room in the reply, since its size is known only from the answer.

**Fix.** A batch that is turned away counts as not called. A resolve takes room when its answer comes. Without room it is `UNKNOWN`, since `RETRYABLE` would read as "the write did not happen".

**Test.** `TestABatchWithoutRoomIsRetryable` and `TestResolvesKeepToABatchsLimit`. Both failed before.

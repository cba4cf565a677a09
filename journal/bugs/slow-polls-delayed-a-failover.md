# Slow polls for the map delayed a failover

Area: clients. State: fixed with a limit.

**Found by** a model developer, who killed a node under a crowd. The code before datagrams had it too.

**How it showed.** The chains answered again within 200 ms, and calls waited for up to 900.

**Cause.** Polls are eight times as far apart as one takes, so that they add little to an overload. A failover makes them slow too, in a loader with 139 clients on one core. Two polls of 40 ms put the next off for 320.

**Fix.** For the first 500 ms after a broken connection or an answer from a wrong node, polls are only twice their time apart.

**Result.** In one run at 54,000 trades/s, three loaders had the fix and three had not. The last client had the new map after 346, 364 and 647 ms, against 418, 472 and 915. No call failed.

**What is left.** Calls in that crowd still waited for up to 470 to 690 ms. The killed node's sockets closed after about 150 ms. Each loader's core was then full for 200 ms with the closes, dials, ticks and maps of all its clients. With 60 clients on several cores and a light load, the longest wait was 30 ms.

**Test.** `TestSlowPollsHardlyDelayAFailover`.

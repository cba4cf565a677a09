# Updates of one key in a guest collapsed

Area: several partitions. State: fixed.

**Found by** the model tester of clients.

**How it showed.** Of 300 updates at once, under 100 applied in 10 s. With that partition as the home all did.

**Cause.** A part whose guard had failed held its keys as a write, so each loser kept the key for two commits.

**Fix.** Such a part holds only its guards, which are reads. A part that is blocked checks its guards as soon as those alone are free. So the losers fail together. Waiting parts with guards now run once for each hold that ends before them.

**Test.** `TestTheLosersOfARaceForAGuestsKeyFailTogether`.

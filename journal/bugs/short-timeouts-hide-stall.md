# Short time-outs hid a stall from the gateway

Area: the gateway. State: fixed.

**Found by** the model tester of the clients.

**How it showed.** A stream carried six saves of 2.5 MB a second for a paused node's shard, with time-outs of 400 ms. Writes to a sound shard on that stream took up to 13 s.

**Cause.** A line's half second began anew whenever it had been empty, also if its calls had only expired. Each save filled the stream's share, and so stopped it for its whole time-out.

**Fix.** The wait of calls that ended unanswered counts on, if the next comes within 2 s. At most half a second is carried over. With more, a shard that is back could have each large call give way before it can answer. The slowest write in the tester's case now takes 0.47 s.

**Test.** `TestShortTimeoutsHideNoStall`, which fails without the fix.

# An empty added shard waited for `accept-loss` with every disk in place

Area: recovery. State: fixed.

**What was wrong.** The service was lost before an added shard had opened. The rebuild recovered its empty history, and the new chain failed before it opened. The second recovery wanted a copy with an entry as its witness, and there was none. So it asked for `accept-loss`, and until then no other shard could finish its survey.

**How it showed.** In one of 1,500 seeds, once the simulator could lose the service at that moment.

**The fix.** If no memo knows that an added shard has opened, a member with its disk is witness enough. `TestAnAddedShardThatNeverOpenedIsRecoveredTwiceWithNoWord` fails without that.

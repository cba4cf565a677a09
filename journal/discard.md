# A discard needs a fresh word

## The problem

Seed 387071, one of a million, lost committed entries. The only full member of a chain was destroyed. 248 ms later, just inside the 250 ms of silence that the leader allows, the operator discarded a copy that another node kept under an alarm. `discard` saw a full member in contact, and agreed. The kept copy was the last database: with the joiners' logs it would have recovered the whole shard.

I expected a fault in the handling of damaged files or in the rebuild. The trace had neither for that shard.

## Options

| Option | Why not, or why |
|---|---|
| Have the simulator's operator wait until it can spare the copy | A real operator cannot know that, and the command promises to check |
| Refuse unless a full member was heard very lately | It only narrows the window, and heartbeats are rare in a large cluster |
| Discard only when the chain is whole | With no spare node, the chain cannot become whole before the discard |
| Record the operator's word, probe the full members, and order the erasure when one has been heard since (chosen) | It is the rule that a new epoch follows after a failure. It costs a probe and one more Raft entry |

While the word waits, the alarm is an ordinary one, so a recovery can use the copy. A new leader needs no stored time, since all that it hears comes after the word.

A full copy can still be lost just after it has answered, and a heartbeat that was under way counts as an answer. Only waiting for a whole chain would close that.

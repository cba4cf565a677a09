# Restarting the membership service with dark members

## The problem

After a power cut each member waits for all the others, since its own disk may be old. With one of five
dark there was no leader, so no shard recovered, and the only way out was to replace a member that was
merely off. With two dark, `replace-member` excused one, went on waiting for the other, and the client
tried every address for 8 s each without a word.

## Can four of five go on by themselves?

I expected so: an entry is on three disks, one is dark and one may be old, which leaves one. But a group of
five is promised to survive two old disks, and a late member is not a failed one.

| Option | Result |
|---|---|
| Start once four of five have answered | I planted it. `TestNoWaitStandsInForADarkMember` and the sweep of damaged files both lost committed entries: the entry is on the dark member and on two that forgot it |
| The same after a wait | No different. Time says nothing about the disks |
| Have members record that they fell behind | Not built. Two members that were off cannot record it, and the four then see exactly what a plain power cut leaves |
| Commit on four of five | Not built. The service would stop with two members down |
| Promise less: two old disks only while the other three have kept up | Not built. It needs a decision to be held back until four have it, and the new seat below would be given out with no operator's word that the member is stopped, in any power cut where one machine boots slowly |
| **Wait, and offer one command** | Chosen |

With three members it is plainer: one dark and one old disk lose an entry. So the group comes back
unattended when all members return, or when a majority stayed up, and in no other case.

## The member that returns

Excusing it is not enough. If the risk came true, its log has committed entries where the others now have
different ones. Raft takes a follower's committed prefix on trust, so the two states stay different in
silence. The test world showed this with either half of the fix removed.

So the command also replaces the member with itself: the same address gets a new Raft ID, in the joint step
that `replace-member` uses. A member whose log knows only an earlier ID for its address starts from an empty
log. One that never stopped exits when it is addressed by the later ID.

1,000 seeds each of `TestRandomFaults` and `TestRandomPowerCuts` passed.

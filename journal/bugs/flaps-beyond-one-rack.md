# Flaps beyond one rack passed for an overload

Area: failover and repair. State: fixed.

**Found by** a model tester of the [fix for one rack](flapping-rack-passes-for-overload.md), and by that fix's author.

**How it showed.** The link between two racks of three flapped, and calls waited for up to 40 s. So did they when several racks flapped together. With three of nine nodes flapping, and no `--rack`, I saw 23 s.

**Cause.** Delays that end raise the time-outs, unless one named rack has them all. A cut counted against either of its ends, so a link's cuts fell on two racks. Each flap then renewed a time-out that no flap reached.

**Fix.** A rack now also explains the cuts that lead to it. And nodes are no witnesses of an overload once they have twice fallen silent at the same moment, if their waits for a core were short and at least as many others were never silent.

My first rule left out "at the same moment". It failed `TestStarvedMinorityIsRiddenOut` with 827 epochs in a minute: a starved minority also has the same nodes late again and again, but each in its own rhythm.

**Result.** The longest wait was 0.9 s in three runs with the link, and 0.7 s in three without `--rack`. With two racks of four none was seen, against 25 s before. Waits are sampled once a second.

Twelve nodes that were all starved on one core had no new epoch, in four runs before and four after. With only six of them starved, both builds evicted some: 15 to 89 epochs before, and 0 to 94 after, in six runs each.

**Cost.** The first two flaps of nodes that share no named rack can still be waited out. A link that flaps between nodes without `--rack`, which the leader hears all the while, can still look like the hiccups of an overload. In my one run of that, no call waited for over 1 s.

[A later rule](flaps-out-of-step.md) has replaced both of these.

**Test.** `TestAFlappingLinkBetweenTwoRacksIsNoOverload`, `TestTwoRacksThatFlapTogetherAreNoOverload` and `TestNodesWithoutARackThatFlapTogetherAreNoOverload`.

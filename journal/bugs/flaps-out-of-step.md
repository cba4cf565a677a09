# Racks that flapped out of step passed for an overload

Area: failover and repair. State: fixed.

**Found by** a model tester of the [last fix for flaps](flaps-beyond-one-rack.md), whose author had also seen by reading that a flapping link between nodes without `--rack` could pass.

**How it showed.** Two racks of five were each cut off for 1 s in every 1.5 s, half a turn apart. Calls waited for 38 s. With two racks of three in turns they waited for 16 to 18 s.

**Cause.** Any delay that ended was a sign of overload, unless it had one of three shapes: one rack, the links to one rack, or three nodes in step. Each new shape of a network fault needed another exception.

**Fix.** The shape no longer matters. Waiting cures only a load, and a node measures its own: how long it waits for a core, and what its bytes excuse. A silence or a cut that is far longer than those is no sign of overload. The rules for links and for nodes in step are gone.

Two rules remain beside it. If over three quarters of the nodes are late, the leader may be starved, whatever they felt. And a rack whose processes all pause does feel a load, so it is still one witness. That now goes for several racks, while a third of the cluster is spared.

**Wrong at first.** I left the median node's lateness as it was, as the sign of a starved leader. Two racks of three in turns then still waited for 19 s.

I also counted a link's bytes only as far as its round trips showed a queue, but a full link can drop packets without one. With five nodes of twelve capped at 8 Mbit/s under large saves, that had 4 to 49 epochs in six runs, against 0 to 60 before any fix. Bytes beyond an easy load now count by themselves (`TestSilencesInAFloodAreAnOverload`). The next two runs had 12 and 13, so such a flood still changes some chains.

**Result.** The finder's script saw no wait, and 0.6 s with two racks of three.

**Cost.** A network that drops packets for other programs' traffic gets idle nodes replaced, where they were waited for. Flapping nodes that also wait for a core, for a sixteenth of a flap or more, have only the rule for racks.

**Test.** `TestTwoRacksThatFlapInTurnsAreNoOverload` and `TestDelaysAreAnOverloadOnlyIfTheNodesFeelALoad`. `TestIdleNodesThatAreNearlyAllLateShowAStarvedLeader` holds the other side.

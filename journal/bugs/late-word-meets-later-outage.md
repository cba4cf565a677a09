# A delayed accept-loss emptied a shard in a later outage

Area: recovery. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The first attempt of `accept-loss` was delayed, and the command's second succeeded. Later the shard's nodes lost power, with their disks intact, and the first attempt arrived. The shard opened empty, without 20 confirmed keys.

**Cause.** A call named only its shard or node, and the service bound it to the state in which it arrived. The same went for `recover --without`, `destroyed`, `discard`, `drain`, `undrain` and `remove`.

**Fix.** The command reads the status first, and every attempt names that version of the map. The service refuses a call that would change a shard which has reopened since or whose word has lapsed, or that rests on a node which has restarted, gone down, returned or been given an order. A repeat that changes nothing still succeeds. An order that changes nothing counts too: a model tester of this fix had a late `drain` pass the `undrain` that was to take it back. A command that is overtaken in its first 3 s reads the status again.

The calls about the service's own members, `rebuild-membership` and `recover --without` an address, have no such check. They are given while there is no current map to name.

**Cost.** A command that waits long can be refused and must be given again. Nothing new is stored. The version is in the URL, so release 0.6.0 takes the call as before, without the check.

**Test.** `TestAWordDoesNothingInALaterOutage`, `TestAWordForAShardThatWasWellDoesNothingOnceItsNodesAreDown` and `TestALateCallIsRefusedByWayOfAnyServer`.

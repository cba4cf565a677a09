# A head that was cut off from another chain stopped their trades

Area: several partitions. State: fixed.

**Found by** a model tester of racks and links.

**How it showed.** One head reached none of the three members of another chain. Its followers, the service and the clients reached all. Trades between the two shards ended as unknown for as long as the cut lasted, and the status said whole.

**Cause.** A letter went round a dead link only through the other chain's members, never through the head's own.

**Fix.** If the links to all of those are in doubt, the head gives the letter to a follower, which sends it on. The answers already came back that way.

**Cost.** A new message between servers, sent from level 2 on. Such a trade takes one more hop each way.

**Test.** `TestLettersReachAChainThatTheirHeadIsCutOffFrom` and `TestAFollowerCarriesItsHeadsLetterOutFromLevel2On`.

Two chains with no link at all between them needed [a third node](chains-without-a-link.md).

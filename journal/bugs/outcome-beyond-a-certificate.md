# An outcome told what a commit had found in other partitions

Area: security. State: fixed.

Resolve, a peek and the replay of an update name only the home, so access was checked only there. Each returned the counters and values of all guests. The feed also named every partition of a commit to a reader of one.

A verdict now lists its guests, and the head denies it to a caller who may not read them all. A gateway sends its caller's prefixes along. The feed leaves such names empty.

Two cheaper fixes were wrong. Denying every limited certificate, or storing only the prefix that all partitions share, would keep a game with two prefixes from settling its own trades. And the denial is not `ID_REUSED`: Resolve must end as unknown, or a program could take it for a trade that did not happen.

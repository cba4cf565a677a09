# Two suspected losses that stay as they are

**With no `--rack`, all copies of a shard may share a rack.** Nothing that a process can read says which rack it stands in. Addresses and round trips only hint at it, and a wrong guess would make chains wait for a second rack that does not exist. Demanding the flag would stop every released node that runs without it, and could not make its value true. Copies still go to different hosts. No placement can do more: whichever three hosts it picks, there is a cluster in which they share a rack and every process sees the same.

**`retire` does not reach removed nodes.** They have no part in any chain, and only the service could give them one. I removed one node while it was off and another after a drain, retired the cluster, and ran both. Each answered a read and a commit with `RETRYABLE`, and served nothing. What remains is a whole chain that was declared destroyed while it ran behind a cut, which no command can reach.

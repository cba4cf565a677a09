# What is left of the guards, full disks and small nodes

**Superseded in part.** [The known issues](../docs/decide/known-issues.md) list the bugs that are open now.

A review by a model suggested two rules: freeing space never needs space, and a request is admitted whole or refused. The first led to fixes for [damaged copies](bugs/exhausted-node-keeps-damaged-copy.md) and [stand-ins](bugs/stand-in-log-shuts-out-copy.md). The second was not built. All below was weighed by reading, and none of it was run.

## No promise is broken

| Matter | Why it stays |
|---|---|
| An admin can make a node call any address | That is how nodes write backups without a secret key, and the manual says so. The node sends a GET or a PUT with no credentials, follows no redirect, and logs the place in the audit. Stores are often on private or loopback addresses, so only a list from the operator could tell them from other services. That would be a new setting |
| With the feed off, parts of commits are readable for 72 hours | The manual says that, and an idle shard drops them on time (`store/keptparts_test.go`). They are the only evidence of half a trade after a loss, and `feed --off` drops them at once |
| Values of 4 MiB take a node of 128 MiB past its budget, and so did a commit that moved 60 MB | That budget is stated for values and requests of up to 400 kB. A node that refused larger ones would still have to follow a head with more memory, and to serve those that it has |
| Data over 200 times the budget | Pebble keeps each file's description in memory. Ending that needs another database |
| Refused writes use a filled disk's reserve | Their IDs must be logged. The disk becomes `exhausted` while a quarter is left, and its chains then log none |

Not looked at: the memory of idle packers and of long keys' scan indexes, and a small spare that once became an `exhausted` full member.

## Still open

| Bug | Option | Why not |
|---|---|---|
| [Slow commits look stalled](bugs/slow-link-saves-give-way.md), and [stalled shards keep the overdraft in turn](bugs/stalled-saves-keep-the-overdraft.md) | Admit whole or refuse | A node of 256 MiB has room for one or two saves of 4 MiB. One stalled shard would then have all large calls refused until its calls' deadline, not for 2 s |
| | Less patience after a call has given way | It moves the limit from 5 shards to about 16, and from then on ends every call to a shard that is only slow. The two bugs want opposite patiences |
| | Free a sent call's bytes, and wait on | It would end both. The call cannot be sent again, so every failover makes it unknown unless the bytes go only under pressure. The handler and the batch hold copies too. It is the one to try |
| [A joiner's log shuts out its copy](bugs/stand-in-log-shuts-out-copy.md) | Drop the log first | With the missing node's database it is the third copy of confirmed writes |
| Deleting part of a shard frees nothing on a disk that others filled | Pebble's excise | A file stays until all its live rows are rewritten |
| On an ext4 that root has filled, each table uses up a file of the backing | A file for each shard with changes | Up to 4 MiB for each replica on every such disk, which small ones lack |
| A crowd overflows the system's queue | A second socket on the port, chosen by a filter in the kernel | A first packet does not say whether a server has sent it |
| [A read that loses its digests](bugs/lost-digests-stop-shard.md) | Send it to the head, where it latches as a write does | Its partition's saves would wait for the whole read, which may still miss its deadline |
| | Keep a digest if memory knows that the deleted key is missing | That would pass the marked test, which deletes one key again and again, and help no other load |

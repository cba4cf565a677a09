# Whole pages, and a schema for other languages

A model tester built a game from the manual. The guide's `Rank` gave 239,645 for the places 500,000 and 1,000,000, and the schema did not compile in Java.

## A page that is cut short

A count stops at 8 MiB of key names, and a page where the reply is full. Only `Next` said so, and a page that has reached its limit has a `Next` too. All three examples that read a page ignored it, so the fault was in the API.

| Option | Verdict |
|---|---|
| Mend `Rank`, and warn in the manual | The manual already said it. `Top` and the history had the same fault |
| Add a flag "cut short" to the page | It is as easy to ignore as `Next` |
| Put a partial count in another field | Protobuf reads the absent `count` as 0, so the TypeScript client of 0.7.0 would have counted wrongly |
| Let the client or the gateway go on by itself | A page cannot outgrow a reply. A count could, but its one guard cannot cover the range |
| **A read that cannot give its range or its limit is invalid, unless it says that it is paged** | Chosen. Only a read that is in fact cut short changes, and it fails with the advice |

The clients and the gateway make the check, so the shards and their messages are unchanged. A program that pages by hand, with pages that fill the reply, must now say `paged`.

The TypeScript client of 0.7.0 pages in that way inside `scanAll` and `count`, and its users have made no mistake. The new one cannot send the field either, since a node of 0.7.0 refuses what it does not know. The first design took a stream without a `User-Agent` for that client's, and did not check it. A model tester then counted 32,636 of 40,000 keys through Node's `http2` module, which sends no such header. Now a caller must say so, by the header `Catena-Paged`, which older nodes ignore. The new client sends it, and makes the check itself. The old one gets an error on a range that needs two reads, so it must be upgraded before the nodes.

## The schema

For a string `key`, Java generates `getKeyBytes()`, which collides with the field `key_bytes`: 88 errors. C# generates `ClearPartition()` for the optional `partition`, beside the field `clear_partition`. C++ compiles that pair, as two methods that differ only by `const`, so reading the flag of a mutable message would clear its partition.

| Option | Verdict |
|---|---|
| Rename the fields, with the old name as `json_name` | A node would write `key_raw`, since it writes the schema's names, and refuse `keyBytes`. The Go stubs would change |
| That, and translate the names in each document | A further pass over every JSON request |
| A second schema for those languages | Two files to keep equal |
| **Rename them, and generate the Go stubs with the old names** | Chosen. One `sed` in `generate.sh`, and no change in any node or Go program |

The price is that a node refuses `key_raw` in JSON, which a library writes only if it is told to keep the schema's names.

`.ci/schema` takes about 15 s once its packages are there. Debian has no build of the C# runtime, so the script compiles Debian's source. The compiler of .NET 8 refuses that source, even as C# 9, and .NET Standard 2.1 lacks its `Unsafe`. .NET 6 works. The gRPC stubs of C# are not checked.

## Scans over several partitions nearly stopped

This was a lead with no recipe. Three nodes, eight shards and the load shared three cores. Each scan found ten keys, and each run started calls for 3 s.

The first guesses found nothing: two partitions among 100 gave 22,000 reads/s with 2,000 callers, and large values changed nothing. With 16 partitions among 17, one run finished 3 reads/s, and all 2,000 callers timed out. The profile had 35% in `Table.Lock`, which searched every hold with a range for a restore's lock on each call, and 12% in removing a hold from that list. The table now lists only the locks.

| Callers | Before, reads/s (failed) | After |
|---|---|---|
| 2,000 | 591, 1,023, 1,015 (none) | 1,675, 1,753, 1,373 (none) |
| 8,000 | 468, 399, 224 (3,608, 4,210, 6,312) | 1,316, 1,016, 707 (0, 0, 1,883) |

The builds ran in turn, on a machine with other work. With 8,000 callers the queue alone is about as long as the deadline of 10 s. Whether anything else grows with the queue was not examined.

## A denied resolve

It is `INVALID` in JSON and gRPC, and unknown in the clients. Both are true. A node speaks of the request, which did nothing, and a client of the write, which stays unknown. `INVALID` is never recorded under an ID, so it cannot be a write's outcome that a resolve passes on. Answering `UNKNOWN` would make clients retry a denial until their deadline. The fault was one sentence of the API page, which said that after `PERMISSION_DENIED` "the ID is free".

## Erasure

After the guide's "one delete", the feed and a peek at an ID both gave the player's address. 100 s after `forget-ids` and `feed --off`, a table still had it. No code bounds that time, so [the manual](../docs/build/erasure.md) lists each place and says so.

# Named IDs that end

**Superseded in part.** [Every ID that goes now leaves a remnant](life-of-an-id.md), and [one function](one-fence.md) judges a call.

## The problem

Named IDs were kept for good. Naming every write would have filled Kestrel's disks in a week, and each new name cost a disk read.

## One record

A record replaces or deletes one ID's row. It gives an ID its deadline, just behind its commit, and it serves the sweep, `forget-ids` and `import`.

| Option | Verdict |
|---|---|
| A deadline in the commit's own record | It saves about 70 bytes of log, but changes what every trade, the feed and a replay decode. Not built |
| IDs stored by their end, like expiring ones | A look-up knows only the name. Not built |
| Deleted prefixes for IDs, as for keys | One record would forget any number. But the row table, moves and the feed know such cuts only for keys. Not built |
| List the IDs from a cut, and send a call for each with the verdict that was seen | **Chosen.** A call that arrives late cannot end a new use of the name |

The sweep reads each due ID's row before it deletes it, since the name may have been forgotten and used anew. So an ID that ends costs one read, in the background.

## Late attempts

An attempt that arrived after its ID had ended applied the call a second time. At first only the client guarded against that, by ending the call within the ID's time. But an attempt can lie in a socket, a gateway or a paused head for any time. A test showed the second commit 1.25 s after the first.

| Option | Verdict |
|---|---|
| A longer least time | It only moves the edge |
| The call's patience | That counts from the arrival, so it misses the wait in a socket |
| Each attempt says when its call began | **Chosen.** The row is kept from then too, and a later attempt that finds no row is too old. The client's clock decides only whether a call can run |

At first the head refused only when both the shard's time and the later of its clocks were past the end. The shard's time alone is safe under any clocks, but it stays ahead after all clocks were, and would then have refused every such call. So a call could still double if most clocks went back, or if an operator forgot its ID.

## An ID that is forgotten during its call

These were weighed on paper, and the last was built.

| Option | Verdict |
|---|---|
| The command waits until running calls have ended | It cannot know of an attempt in a socket |
| A retry says that it is one | The late attempt may be the first |
| The ID leaves a mark for an hour | It touches no other call, and protects every client. But the name is what privacy law wants erased, and new backups would have it. An hour only moves the edge |
| The shard counts its erasures, and a call carries the count that it began under | Exact, but a new client knows no count, and one behind a gateway knows no shards |
| **Every call with a named ID says when it began, and the shard keeps the earliest time that it takes** | Chosen. It is one number, which a move hands on |

A call runs only if it began at most a minute past the shard's time. So once the earliest time is a minute past the command's cut, it has left behind every call whose ID the cut has. No clock need be right for that. The cut's time serves all IDs of one command: the head's would rise with each, and starve new calls meanwhile.

A refusal names a time that would do. A call with no attempt in doubt has had no effect, so it begins again with that, for one more round trip. That also lets the end of an ID go by the shard's time alone, and a client with a slow clock now works.

After most clocks were ahead, new IDs end as late as the shard's time is ahead.

### Marks after all

That one number had two faults. For a minute after the command, any other call of the shard whose attempt was lost ended as too old: 639 of 22,600 in one test. And a sender that dates nothing, such as release 0.5.0's Go client, could still double. I had called that unfixable, since its retry is byte for byte a new call. But the new call need not run at once.

| Option | Verdict |
|---|---|
| The command only gives each ID an hour to live | Every retry gets its real outcome. But the name stays for that hour, and nobody can use it anew |
| The earliest time is kept for each partition and prefix | With `--all` it would stop every undated call of the realm for an hour |
| **A mark for an hour, under a hash of the name. The shard's earliest time takes over when it ends** | Chosen. That time then meets only calls that are an hour old |

A mark is a named ID's row with a deadline, so moves, backups, standbys and the sweep needed no new kind of row. A call looks for one only if it may have begun before the shard's last erasure. A gateway still dates what it takes, but says so.

Whoever can guess a name can test it against the hash, for that hour and in a backup from it. An undated retry that comes over an hour late still runs. To stop that the shard would have to know the name for good, which is what the operator has forbidden.

## No read for a new name

The last level had no filters, since its keys nearly always exist. A new name does not. Tables of that level which start with a named ID now have one, at 12 bits
for each ID, and are the first to leave memory. Its gain has not been timed.

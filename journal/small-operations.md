# Reverse scans, counts, gets in a commit, and peeks

A trial backend needed inverted timestamps for a player's last trades, 17 round trips and 3 to 4 s for one rank among a million, and a read beside each gift. Its only way to ask about an ID could cancel it.

## Reverse scans

| Option | Verdict |
|---|---|
| Scan forward, and keep the last keys | The last 20 of a million would cost the million |
| Guess a window at the range's end, scan it forward, and widen it | Deleted rows and large values make the guess wrong, and each retry repeats work |
| A second cursor | It would repeat the rules for deleted prefixes, gaps and slices |
| **One cursor that knows its direction** | Chosen, and the only one built. Both directions share the gaps that either finds |

A reverse page comes from Pebble's iterator, since the quick reader of tables goes only forward. A forward login cost 177, 159 and 180 µs before the change, and 187, 179 and 160 after it, in turn on a crowded machine.

## Counts

A count is a scan that sends no keys. An index of subtree sizes would make it logarithmic, but every write would pay for that, and blind puts would have to read. A page stops at 8 MiB of names, as a range guard does. So one call's work is bounded, and guards make several pages one snapshot.

## Gets in a commit

A replay must return what the first attempt did, so the values are stored with the ID. Reading them again at the replay would return another moment's. A record of an ID has room for 16 KiB, of which 1,000 counters and the names can take 11, hence the limit of 4 KiB. The values follow the stored outcome, as a read's results follow its outcome, so no format has changed.

## Peeks

An update's look at its ID, with two guards that contradict each other, does not work for a plain commit's ID, which answers `ID_REUSED`. So a peek is a kind of call. It goes to the head, which alone indexes recent IDs. "No outcome" is reported as unknown: a program that took it for "did not happen" and made the trade anew could double it.

## Times

[The manual](figures-of-0.6.0.md#small-operations) has later figures, from a calm machine. These are the first. Three nodes of 256 MiB with their files in memory, and the client, on four cores of a machine with a load of over 40. Each figure is the median of at least 51 calls, or of 3 for a whole range.

| | 1,000 keys | 1,000,000 |
|---|---|---|
| The first 20 keys | 0.36 ms | 0.23 ms |
| The last 20 | 0.34 ms | 0.38 ms |
| All, by `Scan` | 1.1 ms | 1,014 ms |
| All, by `ScanReverse` | 0.9 ms | 957 ms |
| `ScanAll` | 1.0 ms | 1,400 ms |
| `Count` | 0.6 ms | 368 ms |

A commit took 0.33 ms, one with a get of 4,000 bytes 0.36 ms, and a peek 0.36 ms.

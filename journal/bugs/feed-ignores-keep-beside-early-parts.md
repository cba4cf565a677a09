# With one early commit over two partitions, the feed ignored `--keep`

Area: the change feed. State: fixed.

**Found by** a model tester of storage.

**How it showed.** A cluster made one commit over two partitions, and later got `feed --keep 5s`. An address and 100 MiB of saves were put and deleted. After 150 s `catena changes` still printed the address, and the saves kept their space.

**Cause.** Parts from before the feed [kept their 72 hours](feed-settings-overwrite-each-other.md). One floor serves all records, so every later one stayed as long.

**Fix.** The early parts keep their time only until the first table of later records is due, and go with it. The address was gone after 15 s.

**Not chosen.** A hole between the early parts and the newest records needs a second floor in the meta, a new level, and readers that cross it. The check after a loss would still have a gap, since the hole drops later parts. Hiding old records from readers leaves them on disk, and a longer `--keep` would bring them back.

**Cost.** Once the feed is on and the shard is written, early parts last for `--keep` from then, like later ones. The manual said so already.

**Tests.** `TestEarlyPartsDoNotKeepLaterRecordsPastTheirTime`. `TestTurningTheFeedOnKeepsTheParts` demanded the old behaviour, and now wants the parts for the whole of `--keep`, and beyond it while nothing is written.

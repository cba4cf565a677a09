# The archiver missed damage that kept a file's size

Area: backups and archives. State: fixed.

**Found by** the model that taught it to [notice lost files](archive-misses-lost-file.md). With one byte changed in a piece or a file of changes, the metric went on naming a time that no restore could reach.

**Cause.** The audit compared only the sizes in a listing.

**Fix.** A second audit reads all that the latest time needs, again and again, and compares the checksums. It runs beside the first, which is far quicker, and ends the same way: the metric stops, and a full backup heals the archive. That can be over before the archive counts as behind, while earlier times stay lost. So damage and gaps have a metric and an alert of their own.

**Test.** `TestDamageThatKeepsAFilesSizeShowsInAMetricAndHeals`.

**Cost.** The command reads the newest full backup and the changes since for a tenth of its time, and for more if one pass takes over 40 minutes. It makes one request for each file. The nodes do nothing.

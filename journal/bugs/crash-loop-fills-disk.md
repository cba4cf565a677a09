# Starts that failed filled the disk

Area: disk space. State: fixed.

**Cause.** Each start begins a segment of 1 MiB, and only a running log evicts old ones. A supervisor restarts a node 600 times in ten minutes.

**Fix.** A start drops the last segment if no shard holds an entry in it. Evicting at the start was the other option, but takes the oldest first, and so would trade entries that others may need for empty segments. A damaged log keeps all its files.

Each start still adds about 20 bytes to the folder's list of runs.

**Test.** `TestStartsThatLogNoEntryTakeNoRoom`.

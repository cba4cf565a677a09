# A restore of a partition was silent about a broken pipe

Area: backups and archives. State: fixed.

**Symptom.** `catena restore ARCHIVE --at T --partition P | head` replaced the partition, printed nothing to standard error, and exited with 141. The manual gives that code to commands that change nothing, and the list of undone transactions was cut short unannounced.

**Cause.** The command had the right message, but wrapped the write's error in it. `cli.Main` takes any error that wraps `EPIPE` for a reader that has left.

**Fix.** The message quotes the cause without wrapping it, so it is printed and the code is 1. `TestARestoreWhoseListNobodyReadsSaysWhatItHasDone`.

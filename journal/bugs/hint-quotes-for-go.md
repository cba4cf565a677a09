# The hint after an unknown outcome named another ID when pasted

Area: commands and monitoring. State: fixed.

**Found by** the model tester of the clients, by reading.

**How it showed.** An ID with `$` was printed in double quotes. A shell would expand it, and the repeated command would run under another ID.

**Cause.** It was quoted for Go, and not for a shell.

**Fix.** It is quoted like the other commands that are printed to be pasted.

**Test.** The test of the unknown outcome in `cmd/catena/data_test.go`.

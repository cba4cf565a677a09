# A value of `-h` was reported as stored

Area: commands and monitoring. State: fixed.

**Found by** the model tester of the clients, as a lead.

**How it showed.** `catena put p k "$value"` with the value `-h` or `--help` printed the help, stored nothing and exited with 0.

**Cause.** The parser ends the program with 0 as soon as it meets the flag.

**Fix.** Help beside a command's arguments ends with 2, and says that nothing was done.

**Test.** `TestDataCommands/values`, which failed before the fix.

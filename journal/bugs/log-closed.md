# Servers died with the reader of their log

Area: commands and monitoring. State: fixed.

**Found by** a model tester, before the fixes began.

**How it showed.** After a log collector had gone, each process ended at its next line.

**Cause.** Go ends a process with SIGPIPE when a write to standard error finds no reader.

**Fix.** Servers ignore that signal. Other commands still end with their pipe.

**Test.** `TestServersWorkWhateverTheReaderOfTheirLogDoes`.

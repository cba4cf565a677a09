# A note tore a line of the list that the promise checker read

Area: tests. State: fixed.

**Found by** a model reviewer, who gave `TestRestoresHaveTheStateOfTheirTime` its crashes back.

**How it showed.** In 3 of 8 runs, the list of a partition's restore seemed to lack one write, always about the 24th.

**Cause.** The checker read the command's result and its notes from one pipe. The command writes the list in blocks of 4 KiB, and may print a note before the last block. The torn line was no JSON, and was skipped. With longer lists and the output logged, two of three restores showed the torn line.

**Fix.** The checker reads the two apart. The product is unchanged.

**Left open.** The note itself was wrong. It spoke of one transaction that an earlier restore had undone, and there had been no such restore.

**Test.** `TestRestoresHaveTheStateOfTheirTime`, when its list is long enough.

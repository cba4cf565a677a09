# Import changed invalid UTF-16

Area: backups and archives. State: fixed.

**Found by** the model tester of backups.

**How it showed.** Lone surrogates became U+FFFD, and two keys became one, with exit code 0.

**Cause.** The library's decoder replaces what it cannot decode, before the strict JSON parser sees it.

**Fix.** A small decoder turns such a unit into a byte that is not UTF-8, so the parser refuses its line by number. Looking for U+FFFD afterwards would have refused valid text.

**Test.** `TestUTF16IsTakenOnlyAsItIs`.

# Import took a broken export for a whole one

Area: backups and archives. State: fixed.

**Found by** the model tester of backups.

**How it showed.** In 8 of 200 break points a killed export, or one with a full disk, ended at a line's end. An export that failed before its first line gave "imported 0 keys".

**Cause.** The export held back two bytes between writes, but a write can be cut anywhere, and nothing marked the end.

**Fix.** A streamed export marks its first and last line with white space inside the braces, and `import` refuses a first line without a last, and an empty stream. Considered and rejected: writes of at most 4 KiB, which are whole in a pipe but not in a file or through `ssh`; a header and a trailer line, or a new field, which break programs that read the documented fields; marks before the opening brace, which an anchored `grep` would silently drop. Files have no marks, since they appear only when complete. Cost: a streamed export differs from a file in two lines, and `export | head | import` is refused.

**Test.** `TestAnExportThatBreaksAnywhereIsRefused` cuts at every byte, and `TestImportTakesOnlyAWholeStream` runs the commands. Tests that compare exports as text now export to a file.

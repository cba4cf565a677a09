# `discard` silenced the alarm for a file that did not exist yet

Area: recovery. State: fixed.

**Found by** a model tester. It was a known issue.

**How it showed.** A node had a file in `set-aside/` under an alarm, and a second left-out write in a log that it could not read. It was stopped, and the operator discarded the first alarm. At its next start it set the second write aside, with no alarm.

**Cause.** A discard covered all files up to the shard's present epoch. A file that is made later is named after the last epoch that its node took part in, which may be earlier.

**Fix.** A discard covers files only up to the newest that the node has shown. It is refused while the node has shown none to the present leader.

**Cost.** The alarm of a node that has been down since before a change of leader ends only once it has started, or by `destroyed`.

**Tests.** `TestADiscardDoesNotCoverAFileThatIsMadeLater` and `TestNoFileIsDismissedUnseen`.

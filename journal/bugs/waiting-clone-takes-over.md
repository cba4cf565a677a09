# Clones that had been turned away took over after a power cut

Area: recovery. State: fixed.

**Found by** a model tester of the rules for names.

**How it showed.** Three clones were refused while their originals ran, and a value went from 100 to 700. Then the originals were killed. The clones took the names, reads gave 100 with no alarm, and the restarted originals were turned away.

**Cause.** The leader had seen that the folders were copies, and forgot that as soon as the originals ended.

**Fix.** The node's record keeps a run of each such folder. The folder gets the name only after `catena destroyed`, and then does not count as the original's disk. Letting it in sooner as a node without a disk would be safe too, but would lock the real folder out after every restart.

**Tests.** plan/clones_test.go.

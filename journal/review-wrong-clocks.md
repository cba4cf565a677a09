# Wrong clocks on real processes

Go reads the clock without the C library, so libfaketime alone does nothing. Under `qemu-x86_64` it does, and the unchanged program then has a wall clock of its own. A model tester ran four nodes and three members so, with `--id-window 8s` and time-outs of 1 s for the emulator's slowness.

Every 3 to 12 s two nodes and one member jumped by up to a year either way, and a process was killed. Eight JSON clients sent named and expiring IDs, some with wrong times, and half their calls repeated an earlier ID.

Two runs of two minutes had 29,676 IDs, 42 jumps of nodes, 21 kills and 7 backups. No ID ran twice, or after it was too old. None had two versions, and no named ID met a clock. New IDs were applied 2 s after the clocks were right, and `verify` passed. No run had most members wrong, and none had TLS.

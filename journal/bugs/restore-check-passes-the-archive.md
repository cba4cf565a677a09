# The check of restores asked for a time after the archive's end

Area: tests. State: fixed.

**Found by** running `TestRestoresHaveTheStateOfTheirTime` three at once on two cores. One of 15 runs failed.

**How it showed.** `restore --at` said for three minutes that the archive reaches only to an earlier time, and was right.

**Cause.** The last restore follows the switch-over, which stops the archive. It drew its time from any commit that may have run, also from those after that.

**Fix.** It draws only from the commits that had ended before the freeze.

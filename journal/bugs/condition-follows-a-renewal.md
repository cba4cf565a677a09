# A condition took a renewed key for absent

Area: reads and expiry. State: fixed.

A guest's part that read a due key counted as a write of it, so that overlapping reads could not keep the key alive. But a part that only writes may follow the holds of its own home, and sees their effects with no version. So if a lease became due while its renewal was held, a rival's `version_is: 0` passed, and both owned the lease.

Each of the two rules was right alone. It was found by reading; the simulator had not shown it. Such a part now counts as a read and as a write.

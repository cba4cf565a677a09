# One hung node stopped every client of a name for all nodes

Area: clients. State: fixed.

**Cause.** A dial kept the first address that accepted, and the kernel of a paused process accepts.

**Fix.** Each of the name's addresses is asked, and later dials begin with one that answered for the cluster. Rotating every dial was rejected: a link to a host with one dead address would then lose 300 ms half of the time.

# Stalls under a crowd

With 1,498 clients the p99 missed 10 ms now and then at rates that left half of the cores idle. A timeline of the slow calls, of the nodes' long tasks and of their collections showed three causes.

- **The load itself.** A loader with two cores often had both of its threads on one of them. With one core for each loader, the p99 of one run fell from 87 ms to 6.3.
- **Collections.** With 4,500 connections one takes about 200 ms of CPU, and a chain waits for whichever of its members is collecting. Nodes now collect at common moments, and make less garbage.
- **Drafts.** The goroutine that wrote a save waited 0.5 to 2.4 ms for a core, for a write of 40 µs. A loop now writes it while the disk is that quick.

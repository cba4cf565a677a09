# A manual that a newcomer can read

## The problem

The manual had about 77,000 words in 39 pages of one folder. A model that reviewed it found a private language, as in "A word covers only its situation". Words had several meanings: a *member* was both a replica and a process of the membership service, and a *gap* was three different things. Procedures for an operator stood between thresholds that only the code's authors needed, and old releases appeared on most pages.

## Options

| Option | Verdict |
|---|---|
| Reword each page in place | Not tried. Plain sentences are longer than the dense ones, so the manual would have grown |
| Delete all but the common cases | Not tried. Most of the rare cases are true limits, which someone found the hard way |
| Move the details into `doc.go` files | Not chosen. Most are tables, which Go's comments cannot show |
| **Write each page anew for one kind of reader, and move the exact rules to Markdown files beside their code** | Chosen |

So the manual is shorter mostly because text has moved. The notes beside the code keep their old, dense wording, with a few terms defined at the top and the worst phrases mended. In them a *member* of a chain is still a replica, as it is in the code. In the manual a member is only a process of the membership service.

The guarantees were reworded sentence by sentence, and the rewording dropped no exception. Those that only old releases cause are on the page on upgrades. The lists of fixes went from the changelog to [the release notes](release-notes.md), and the runs of 0.6.0 to [an entry of their own](figures-of-0.6.0.md).

## What keeps it true

- The reference of commands comes from the parser's own model. That of metrics comes from the scrape of a real cluster, which a test was already taking. Reading the source instead would have missed the values of labels, which are made in loops.
- A test follows every link and anchor in the manual, the notes and the journal. Before, only links to files were checked, and only in the manual.
- The tests that run the pages' examples moved with the pages.

## Trying it

The author followed the pages on real processes with TLS: three racks, the Go trade from another module, the replacement of a running machine and of a dead one, and a realm's restore. The hosts were loopback addresses, and a shell stood in for systemd, so the lines that install the user and the units were not run. No reader who had not seen the old manual has tried it.

The restore failed twice as first written. `catena changes --since 2h` is too old if the feed is younger than two hours, so the page now gives the command without it. And a time in the last second or two is beyond the archive's end, which the page now says.

## Wrong at first

The generator took a flag's placeholder for its default, since `catena up` shows its defaults that way. Two flags of `bench` had an example there, and so seemed to be on by default. They now have a word as their placeholder.

## Not done

PostgreSQL was not run with a crowd of clients. Its driver is one process that owns every realm and merges their trades, so that would need another driver.

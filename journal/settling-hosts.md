# A host must settle before its silence counts

**Problem.** Hosts report only trouble, so an idle mesh is cheap, and no news is good news. That is false of a host that has just started or come back: it has yet to report.
[IR4](bugs/IR4-dead-voter-reads-well-beside-a-restarting-host.md), [IR5](bugs/IR5-spare-counts-a-voter-that-keeps-crashing.md) and [KN7](bugs/KN7-spare-counts-a-voter-that-died-while-cut-off.md) each gave too high a spare that way.

| Option | Verdict |
| --- | --- |
| Ask every voter at each `status` | Not built. Three scrapers would cost each voter a signature every few seconds, for ever |
| `?` for all authorities after any return | Not built. One flapping spur would hide every spare for good |
| Leave a returned voter out of the count | Not built. After a switch of releases every authority would read as stopped |
| `?` while a voter, or every way to it, is unsettled | Chosen. It sends nothing |

A host is unsettled for one repeat of reports and 2 s after it starts or comes back, and while it keeps starting. The viewer's own start counts for 6 s in a small mesh.
The flood that already stopped at quarantined hosts now stops at these too. A tally of the last 7 s with the voter's ballot is word enough.
This replaced the rule for a viewer that had been in a minority.

**A trap.** An unknown spare is not exported, so a flapping voter would have ended the page for an authority with none to spare. That alert now goes by the last known figure.

# LS7: a pruned tally can have fewer copies than its electorate tolerates faults

State: open

Known issue (Reading history): After a day only the archivers hold a tally, so losing all of them loses it, even if they are fewer than a third of its voters.

Found by a model that held the manual's promises against the brief.

- **How it shows.** Seven voters tolerate two faults. With two archivers, and both dead, a pruned tally reads `archived`. With three it is read.
- **Cause.** A host deletes a round once every archiver holds it, and two archivers are enough for any electorate.
- **Tried.** [A host deletes only if the archivers outnumber the faults](../patches/prune-only-with-more-archivers-than-faults.patch). The test then passes. It was not kept.
  A manifest names 16 archivers at most, so no electorate of over 48 hosts would ever prune, nor one of seven with today's two.
  By the manual's sizes, each such voter would grow by 20 MB a day for each authority of 300 agents, where it now stays at 25 MB. Voters' disks fill together, and then nothing is shed.
- **Not built.** Each tally stays on f + 1 of its voters, chosen by its slot. That is about 7 MB a day for each such authority, with no end. New disks and new voters would have to copy their shares, reads to find them,
  and `clear` and `plan` to count them.
- **Meanwhile.** Name more archivers than the faults that you plan for, and keep an archive.
- **Tests.** `TestPrunedTallyOutlivesBothArchivers` is expected to fail. `TestPrunedTallyOutlivesTwoOfThreeArchivers` is its control.

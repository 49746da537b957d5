# LC3: `archive` called a left branch's slots empty

State: fixed

Found by a model-run test of the core, on real hosts.

- **How it showed.** After a branch was left, the kept archive and its list named neither that term's tallies nor their time, and exited with 0.
- **Cause.** The kept branch's next motion passes over those slots, and the archive believed it.
- **Fix.** A listing flags them as it does those of [LO10](LO10-lists-began-at-a-returning-standbys-round.md), and likewise the slots that an only voter has lost. The archive goes past them, and names them as stranded.
- **Test.** `TestArchiveNamesTheTimeOfALeftBranchsTerm`
- **What failed.** The first fix stopped for good at the pruned slots just before that term. They are now stranded with it: `TestPrunedSlotsBeforeALeftBranchsTermHoldUpNoArchive`.

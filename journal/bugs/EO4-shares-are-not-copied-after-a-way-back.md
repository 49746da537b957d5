# EO4: shares were not copied again after a way back

State: fixed

Found by a model-run test of upgrades, on real builds of versions 5 and 6.

**How it showed.** Seven voters and two archivers went from 5 to 6, back, and to 6 again. Only the archivers then held the pruned tallies, so two crashes made them unreadable, as in [LS7](LS7-two-archivers-are-fewer-than-the-faults.md).

**Cause.** A voter notes how far it has copied its share. Version 5 deletes the share and keeps the note.

**Fix.** A host writes its last start twice, and version 5 only once. So a start knows when that release has had the store (`Env.AfterVersion5`), and drops the note.

**Cost.** One more small row at each start.

**Test.** `TestShareIsCopiedAgainAfterAWayBackToVersion5`.

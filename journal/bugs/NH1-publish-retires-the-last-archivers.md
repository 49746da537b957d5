# NH1: `publish` let both archivers go once an authority's voters were gone

State: fixed

Found by a model-run test of the changes to history. The authority was retired, then its voters, and then both archivers in one manifest. Its tallies were lost.

**Cause.** The refusal took "no mark, and no voters left" for "nothing is at risk", though the archivers then hold the only copies, pruned or not.

**Fix.** With the voters gone, an archiver that stays must hold all, or every archiver must say that it holds nothing.

**Test.** `TestArchiversOfAnAuthorityWhoseVotersAreGoneAreNotBothRetired`.

**Cost.** Once an authority's voters are gone, its last archiver can leave only by `--revoke`, even if the operator has an archive. So can one that is down, while no other has refilled.

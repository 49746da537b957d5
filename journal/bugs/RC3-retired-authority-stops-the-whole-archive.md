# RC3: with one archiver down, a retired authority made `archive` give up on all the others

State: fixed

Found by a model-run test of the operator's tools, on real hosts. The fix of [QG3](QG3-lagging-voter-ends-an-archive-early.md) caused it.

**Cause.** Nobody could name the retired authority's last round, and the command took that refusal for an error of the whole run.

**Fix.** It names that authority, archives the others, signs its index, and exits with 1.

**Test.** `TestArchiveGoesOnPastARetiredAuthorityWhoseLastRoundNobodyCanName`.

**Cost.** None.

# QF2: the voters of a forced term never voted if they restarted before they had the ids

State: fixed

Found by a model-run test of the fixes to history, on real hosts. The fix of QA6 brought it in.

**Cause.** A host took the start of its process for the age of its disk, so each thought that it had come after the term began.

**Fix.** A disk that is not intact yet notes when it was first used.

**Test.** `TestForcedVotersThatRestartBeforeTheyHaveTheIDsStillVote`.

**Cost.** One row for each authority.

# YF2: a stranded round's `data_loss` gave a false reason, and its cursor skipped tallies that the archivers held

State: fixed

Found by an outside check on nine real hosts under churn, seed 80821.

**How it showed.** A rebuild and a restart among four voters stranded three rounds. Once they were pruned, every follower, on archivers too, was told to read them from an archive, though none had them. The error's range then grew from 5 slots to 58, over saved tallies.

**Cause.** There was one reason for every pruned slot. The error joined all that a cursor lacked into one span, and its cursor passed all of that. Nobody asked the archivers ([YF3](YF3-follower-is-denied-what-archivers-hold.md)).

**Fix.** With archivers, an error names one run of slots, and only once every present and former archiver has said that it holds no outcome in any of them. The reason says so. While one is silent, the follower gets all other outcomes and no error.

**Why it is still an error.** The lost voters may have certified an outcome there, and a host cannot tell a stranded round from one that only an operator's archive holds.

**With no archivers** an error also names one run, and the host first asks the voters, once, whether one has yet to delete it. A full cursor passes no gap until there is room, which it makes as for any outcome.

Seed 80834 of that check seemed to show more: a follower missed 42 outcomes behind 557 errors. The check then polled again with the cursor that had been refused. With the one that the error offers, that seed gives 8 errors, and no follower misses a tally that was not pruned.

**Test.** `TestGapOfAStrandedRoundNamesNoTallyThatAnArchiverHolds`. It strands the round by losing three of seven voters.
With no archivers: `TestFollowerGetsAPrunedTallyThatOneVoterHasYetToDelete` and `TestGapWithoutArchiversReachesOverNoTallyThatTheFollowerHas`.

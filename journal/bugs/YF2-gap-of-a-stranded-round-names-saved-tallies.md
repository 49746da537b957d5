# YF2: a stranded round's `data_loss` gave a false reason, and its cursor skipped tallies that the archivers held

State: fixed

Found by an outside check on nine real hosts under churn, seed 80821.

**How it showed.** A rebuild and a restart among four voters stranded three rounds. Once they were pruned, every follower, on archivers too, was told to read them from an archive, though none had them. The error's range then grew from 5 slots to 58, over saved tallies.

**Cause.** There was one reason for every pruned slot. The error joined all that a cursor lacked into one span, and its cursor passed all of that. Nobody asked the archivers ([YF3](YF3-follower-is-denied-what-archivers-hold.md)).

**Fix.** With archivers, an error names one run of slots, and only once every present and former archiver has said that it holds no outcome in any of them. The reason says so. While one is silent, the follower gets all other outcomes and no error.

**Why it is still an error.** The lost voters may have certified an outcome there, and a host cannot tell a stranded round from one that only an operator's archive holds.

**What is left.** With no archivers, a host does not ask whether some voter has yet to delete a pruned round, and an error still joins all runs into one span. A cursor that passing a gap takes over 1,024 runs still has its oldest gap closed and named, without asking.

**Test.** `TestGapOfAStrandedRoundNamesNoTallyThatAnArchiverHolds`. It strands the round by losing three of seven voters.

# KL6: a relay that dropped only records made voters learn a tally late

State: limit

Known issue (Voting): Voters behind droppers keep flooding their replies for an opener that never gets a quorum. Avoid hosts that stay suspect.

Known from [outside-check.md](../outside-check.md). A voter that had committed asked for the record only at the deadline.

**Fix.** It asks a quarter of a deadline after its commitment, unless the mesh is overloaded. `TestVoterThatMissesTheRecordFetchesItBeforeTheDeadline` shows it.
`TestClosersFinishWhatADeadOpenerLeft` now mutes that fetch, or its voters would need no closer.

An opener to which floods bring no quorum now orders none in advance: see [FR2](FR2-no-recovery-after-a-stall.md), and `TestOpenerThatNoFloodCanHelpKeepsNoVoterFlooding`.

**The limit.** Each of its rounds still lists the missing, and those that hear a list flood their replies.
`TestVotersStopFloodingForAnOpenerThatNeverGetsAQuorum` shows it.

No rule can end that and keep the promise that a reply arrives if any honest path exists. The test's one flooding voter has no other way past its relays, so its reply costs a flood in each round.
`TestOpenerThatNoFloodCanHelpKeepsNoVoterFlooding` wants that very reply, in the same mesh. Nor can an opener know beforehand that the rest are down, and not just behind the same relays.
Each voter floods at most 6 replies a slot for an opener, which `plan` allows for.

**Cost.** A voter whose record is over a quarter of a deadline late sends a request that it might have done without. A round after one that had no quorum pays one timeout again.

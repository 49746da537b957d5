# KL6: a relay that dropped only records made voters learn a tally late

State: partly fixed

Known from [outside-check.md](../outside-check.md). A voter that had committed asked for the record only at the deadline.

**Fix.** It asks a quarter of a deadline after its commitment, unless the mesh is overloaded. `TestVoterThatMissesTheRecordFetchesItBeforeTheDeadline` shows it.
`TestClosersFinishWhatADeadOpenerLeft` now mutes that fetch, or its voters would need no closer.

An opener to which floods bring no quorum now orders none in advance: see [FR2](FR2-no-recovery-after-a-stall.md), and `TestOpenerThatNoFloodCanHelpKeepsNoVoterFlooding`.

**Still open.** Each of its rounds still lists the missing, and those that hear a list flood their replies.
`TestVotersStopFloodingForAnOpenerThatNeverGetsAQuorum` shows it. An opener that left the lists out would lose its first round after a heal.

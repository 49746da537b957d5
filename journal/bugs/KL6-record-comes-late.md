# KL6: a relay that dropped only records made voters learn a tally late

State: partly fixed

Known from [outside-check.md](../outside-check.md). A voter that had committed asked for the record only at the deadline.

**Fix.** It asks a quarter of a deadline after its commitment, unless the mesh is overloaded. `TestVoterThatMissesTheRecordFetchesItBeforeTheDeadline` shows it.
`TestClosersFinishWhatADeadOpenerLeft` now mutes that fetch, or its voters would need no closer.

**Not tried.** A cut-off opener still keeps the voters flooding their replies.

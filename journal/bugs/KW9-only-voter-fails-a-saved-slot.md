# KW9: an only voter that was restored from a backup failed a slot that it had saved

State: fixed

Known from [what-rounds-cannot-have.md](../what-rounds-cannot-have.md), and shown on real hosts by a model-run test. With no other voter, recovery needed no answer at all.

**Fix.** An only voter that restarts in a round closes it only if it holds the lock, or the opener has signed that it gave up. Otherwise the slot stays `overdue`, until a host that has the record shows it.
`TestOnlyVoterClosesNoSlotWhoseOutcomeItsDiskMayLack` shows it.

**Cost.** A crash and a restored backup look the same, so a plain crash of an only voter that also opens leaves that one slot overdue for good, and its id taken.

# KH3: a round under clocks that were hours ahead keeps its term from ending

State: open

Known issue (Changing the network): A handover waits for hours, after a round under clocks that were that far ahead. Forcing it voids that round.

Known from [what-rounds-cannot-have.md](../what-rounds-cannot-have.md).

**Fix.** A lease from such a time no longer bars a stop ([FH10](FH10-one-id-in-two-slots.md)), so only a real endorsement does. `TestLeaseFromAFastClockPutsOffNoHandover` shows it.
The old term's orders are obeyed during the wait ([FR1](FR1-no-order-while-a-handover-waits.md)).

**What is left.** After a real endorsement the term still ends only when that slot has passed, or by an override, which voids the far tally. Slots that the old term keeps after its end would give its keys a say in the future: see [waits-of-terms.md](../waits-of-terms.md).

**Tried.** A voter whose last endorsement lay far ahead was allowed to stop all the same. The next term still saved nothing, for this bug or for [KH6](KH6-liar-withholds-its-stop.md), and the old one no longer voted on
(`TestTermThatSavedUnderClocksThatWereAheadVotesOnUntilItCanStop`). It was not kept: had the handover ended, it would have voided the far tally.

**Cost.** See FH10.

**The two runs.** The far tally is saved, on hosts that are now silent, and an earlier stop would void it. Or nobody saved it. Its endorser sees the same. [The attempt](../patches/kept-slots.patch) to leave such slots to the old term failed.

`TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.

**A fix, by [a second reading](../limits.md).** Both runs take one answer if the far slot stays with the old term and its tally is never in force; that is a redesign, whose first attempt failed. It is not built.

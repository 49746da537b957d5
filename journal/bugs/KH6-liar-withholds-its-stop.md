# KH6: a liar that withholds its stop halts an authority while a voter has a far slot

State: open

Known issue (Changing the network): One liar can stop the rounds while a handover waits for a round that is dated ahead.

Known from [term-boundaries.md](../term-boundaries.md), which shows that no rule mends it while a term ends at one slot. It needs slots that the old term keeps, which were tried and not taken: see [waits-of-terms.md](../waits-of-terms.md). An override ends the wait.

Since [XQ4](XQ4-one-fast-clock-and-a-liar-stop-voting.md)'s fix it takes a true tally there, and so a quorum's clocks. That tally was saved on hosts that are now silent, or it never was. Its endorser sees the same.
`TestLiarThatWithholdsItsStopHaltsNoAuthority` used to fail for another reason, since its standby never had a turn. It now shares its story with XQ4's test, which passes.

In the first run a stop before that slot would void a saved tally, and in the second only that stop lets the rounds go on. [The attempt](../patches/kept-slots.patch) that failed leaves such slots to the old term.
That test is the expected failure, and `TestOneFastClockAndAnInventedTallyHaltNoAuthority` its control.

**A fix, by [a second reading](../limits.md).** Slots that the old term keeps would give both runs one answer, as for KH3. It is not built.

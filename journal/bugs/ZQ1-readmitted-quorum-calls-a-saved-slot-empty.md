# ZQ1: a readmitted quorum called a saved slot empty

State: fixed

Found by a model-run test of the core, on real hosts. Release 90591010 shows it too.

- **How it showed.** Four of five voters were lost with a tally that the fifth had missed. New machines were readmitted in their places, with a forced handover. The slot read `empty`, and `archive` and `decisions` exited with 0 without its tally. The retry of its id was rightly refused.
- **Cause.** A read counted a term's members by host id, so the blank machines made the old term's quorum. [LO7](LO7-readmitted-voters-called-saved-slots-empty.md)'s test kept the fifth voter down, and they wait for that one.
- **The same mistake elsewhere.** Simulated hosts also called the slot empty before the override, while the handover waited, and if the authority had been retired.
- **Fix.** A readmitted machine's word that a slot has no round counts only where a quorum has handed the history over. A reader leaves it out for each term before an override, and for the last term of a retired authority of which a whole quorum is gone. While a term without a quorum waits, the machine itself gives no such word, since a reader may not know which term is in force.
- **Tests.** `TestReadmittedQuorumCallsNoSlotEmptyAfterAnOverride`, `TestReadmittedQuorumCallsNoSlotEmptyWhileItWaitsForAnOverride`, `TestReadmittedQuorumCallsNoSlotOfARetiredAuthorityEmpty`
- **Cost.** In those cases the slots that were really empty read `catching up` too, as they do after revocations. That is so even if the machines were replaced one at a time, and copied everything. No format changes.
- **Not chosen.** Never to count a readmitted machine for an earlier term is simpler. But then two ordinary readmissions among five voters would leave all older empty slots unknown.
- **A lead, by reading.** A retired authority with less than a quorum readmitted, and a survivor on an old disk, could still read `EMPTY`.

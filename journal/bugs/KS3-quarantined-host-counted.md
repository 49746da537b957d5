# KS3: a rogue opener could count a quarantined host for 10 s

State: open

Known issue (Dealing with an intruder): A compromised opener can count a culprit's votes while the proof spreads.

Found by reading the manual against itself. A proof takes up to 5 s to reach a voter, and the voter then allowed the opener another 5 s.

**Fix.** A voter refuses a tally that counts a host whose proof it held before the round opened. `TestOnlyProofsFromBeforeTheOpeningStopATally` shows it.

**Cost.** An honest opener that gets a proof a whole round trip after a third of its voters loses that one round, and the refusals bring it the proof.

**The two runs.** A voter has no proof yet. In one run there is none, and it must endorse. In the other one is on its way. It sees the same.
For 2 s after a proof has come, an opener that ignores it also looks like an honest one that has yet to get it.

`TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.

**A fix, by [a second reading](../limits.md).** A voter can refuse any tally that counts a host whose proof it holds, which may cost an honest round at each conviction; only a proof that is still on its way stays. It is not built.

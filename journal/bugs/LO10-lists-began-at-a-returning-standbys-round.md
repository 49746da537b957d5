# LO10: lists and new archives began at a returning standby's round

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** A standby was cut off during an authority's first tallies, so its motion named no round before it. Once all were pruned, `decisions`, `incident` and a first `archive` at a voter left those tallies out, and exited with 0.
- **Cause.** The tools took a motion's `previous` for proof. Marks list the rounds that no motion names, but only followers asked.
- **Fix.** A listing gives the last such slot before a given one, and flags each slot that may hide a round. Going back, the tools take the later of that slot and the motion's. Going forward, no motion clears a run of slots with a flag in it. An archive that began too late reaches back at its next run.
- **Test.** `TestVoterFindsTheFirstRoundsThoughNoLaterMotionNamesThem`
- **Cost.** Two new fields in the API, and one local call for each page on the way back.
- **Wrong guess.** The first tests passed without the fix, since the standby still heard of the round. They now check that it has not.

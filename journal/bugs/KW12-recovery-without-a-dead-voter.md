# KW12: recovery did without a replaced voter, and failed a saved slot

State: fixed

Known from [term-boundaries.md](../term-boundaries.md), which proves that no rule can close such a slot and also bear a liar and an old disk. The code closed it all the same once the dead voter was replaced, so that archives could go on.

**Fix.** That rule is deleted, with the call by which a host said that its key was lost. `TestRecoveryWaitsForAVoterThatIsRevokedOrReplaced` shows it. The test that demanded the closing is gone.

**Cost.** If one of four voters is lost for good and another restarts in a round, that slot stays overdue.

**What was left in version 4.** A liar, a voter with an empty disk and one that has never heard of a term's start can certify a second start, if they are cut off from the fourth. They see just what they would if the fourth
were dead and the term had not begun, and then they must begin it. It harms no saved tally unless the old quorum's keys are stolen too, since voters refuse boundaries that move a start past one. [KW10](KW10-stop-before-a-far-tally.md) has the attempts that failed.

**Fix of the rest.** A voter that may have forgotten a start hears [its referees](../referees.md) in that term first, unless the term is forced.
`TestEmptiedVoterHelpsToCertifyNoSecondStart` and `TestEmptiedVoterOfAnotherElectorateHelpsToCertifyNoSecondStart` show it.

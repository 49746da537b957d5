# K6: a gateway with no frequency meter sees no sag

State: fixed

Found by a model's reading of the manual and the journal.

- **How it showed.** A gateway with no `shed` question voted for every close, and carried it out unless most voters held.
- **First fix.** It now sends no close for a step that a third of the voters have held, since one of those is honest. The desk tries that close again. Dead meters hold too, so they cost such a close as well.
  A model-run test (CS3) showed that a tally can end before the second hold is counted. So one hold now counts with all votes that the tally lacks, for a close by name too. One liar can then make such a gateway wait, and page.
- **The two runs.** Of five voters, one holds. It has the only meter, and sees a sag. Or the grid is calm, and it lies. The tally and all readings here are the same. The first forbids the close, and the second wants it, or one liar would stop every restore. With no meter at all, not even a vote differs.
- **Fix.** With no meter of the whole grid, [a gateway restores](../guards.md) only if its file has `mesh.relies_on_voters`. `qmesh gateways` writes that only if most voters have such a meter. One that may be for oil does not count.
- **Tests.** `TestGatewayWithNoMeterHeedsMoreHoldsThanLiarsCouldCast`, `TestGatewayWithNoMeterHeedsOneHoldIfTheVotesNotCountedCouldMakeAThird`. `TestGatewayWithNoMeterOfTheGridClosesForNoStepUnlessItReliesOnTheVoters`, `TestGatewayReliesOnTheVotersOnlyIfMostHaveAMeterOfTheWholeGrid`.

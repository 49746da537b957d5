# K6: a gateway with no frequency meter sees no sag

State: limit

Known issue (Dispatching): Unless most voters have a `shed` question with a frequency meter, a gateway with none may close for an order during a sag.

Found by a model's reading of the manual and the journal.

- **How it showed.** A gateway with no `shed` question voted for every close, and carried it out unless most voters held.
- **What is fixed.** It now sends no close for a step that a third of the voters have held, since one of those is honest. The desk tries that close again. Dead meters hold too, so they cost such a close as well.
  A model-run test (CS3) showed that a tally can end before the second hold is counted. So one hold now counts with all votes that the tally lacks, for a close by name too. One liar can then make such a gateway wait, and page.
  A gateway whose only meter is for oil goes by that, as in [BS1](BS1-dead-sensor-blocks-restores.md).
- **The two runs.** Of five voters, one holds. It has the only meter, and sees a sag. Or the grid is calm, and it lies. The tally and all readings here are the same. The first forbids the close, and the second wants it, or one liar would stop every restore. With no meter at all, not even a vote differs.
- **Tests.** `TestGatewayWithNoMeterHeedsMoreHoldsThanLiarsCouldCast`, `TestGatewayWithNoMeterHeedsOneHoldIfTheVotesNotCountedCouldMakeAThird`. `TestGatewayWithNoMeterHeedsTheOnlyVoterThatHasOne` is expected to fail.

# FG12: one overdue slot stopped a gateway's proposals for good

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** No shed came in 70 s, with a working quorum.
- **Cause.** `Decide` waits for as long as its round is overdue.
- **Fix.** The gateway gives a round up 5 s after its deadline, and proposes under a new id. A second order within an event moves nothing twice.
- **Test.** `TestProposalThatStaysOverdueOrWaitsIsPutAgainUnderANewDate`.
- **Cost.** The round that was given up may still be saved, so one need can have two orders.

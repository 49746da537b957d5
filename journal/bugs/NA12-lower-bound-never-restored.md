# NA12: what a lower bound had shed was never restored

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** The proposer had no `at_least` row, and saw no order.
- **Cause.** Its own rows decided what counts as one.
- **Fix.** A gateway with no rows counts a lower bound. One that does not act on it still proposes to restore.
- **Test.** `TestGatewayThatActsOnNoLowerBoundStillProposesToRestoreIt`.
- **Cost.** None that is known.

# QB3: a meter that dropped a poll now and then swallowed the next sag

State: fixed

- **Found by** a model-run test of the gateway, on real hosts.
- **How it showed.** The only proposer never saw the first event end, so the second sag got no proposal and no alarm.
- **Cause.** Any failed reading began the calm anew, and the proposer did not ask whether it might have missed one.
- **Fix.** A gap shorter than `for` breaks no calm. A proposer that has not watched the condition since the last order asks again once that has expired, unless its own outputs show it in effect.
- **Test.** `TestMeterThatDropsAPollNowAndThenStillShowsTheCalm`, `TestProposerWhoseMeterWasDeadThroughTheCalmAsksInTheNextSag`.
- **Cost.** One more round after a long gap. While an event lasts, every gateway with a `propose` table saves its state every 2.5 s.
- **What that left.** A proposer whose own breakers were still open did not ask for those of others. That exception is deleted: `TestGatewayThatCouldNotSeeTheCalmAsksAgainThoughItsOwnBreakerShowsTheShed`.

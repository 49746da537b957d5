# GA13: a breaker stayed open by name after its close, beside a standby

State: fixed

Found by a model-run test on real hosts, in one of six tries with a second gateway that ran as the same agent.

- **How it showed.** `qmesh close` exited with 0. After 25 s the feeder was still listed as open by name, where that usually ends in a second. Meanwhile it counts against the limit, and no restore or reserve would close it after a sag.
- **Cause.** The standby's report, which has no word, replaced the closer's before a round had carried that. Each repeats its report only once a minute.
- **Fix.** A standby's report leaves the last words in place, until a round has carried them. At first they stayed for good if a gateway stood by for another of its breakers, and rounds carried them again every minute.
- **Test.** `TestStandbyOfTheSameAgentDoesNotHideItsClosersWord` and `TestWordOfAGatewayThatStandsByForAnotherBreakerIsNotCarriedForEver`.

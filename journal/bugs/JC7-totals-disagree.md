# JC7: the totals disagree, and a dead substation's feeder reads off

State: fixed

Found by a model-run test of the console, in a browser.

- **Cause.** "Off for too long" also took in silent feeders that were never seen open. And with no quorum no step asks the gateways, so one was silent only after 130 s.
- **Fix.** No list mixes what counts as off with what does not. A gateway that has a feeder off promises its next report within 25 s, and is silent 10 s after that. One of version 6 promises nothing.
- **Tests.** `TestFoldsOfFeedersAddUpToWhatIsOff`, `TestFeederThatWasNeverSeenOpenIsNotCalledOffForTooLong`, `TestShedFeederIsSoonSilentThoughNoStepAsksItsGateway` and `TestGatewayThatHasAFeederOffReportsAsOftenAsItPromises`.

# XU6: signed way back is undone

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** One host is off, the only opener of a small authority. The operators sign and publish the way back from a bad build
- **How it shows.** All go back and vote. 40 s later **all return to the bad build by themselves,** and stay there once that host is up
- **What is right.** They stay where the newest manifest puts them
- **Cause.** The way back is a switch like any other, so `upgrade/trial.go` `judgeTrial` falls back from it, while `change/release.go` `judgeCensus` waives its checks. K38 is the forward case, in which hosts end on a good build
- **Fix.** The office marks a way back, with 0 as the newest format that the release left behind can read. No host falls back from such a switch. A new field would not have done, since the hosts that go back from version 6 run version 5.
- **Cost.** The way back must be drafted with version 6. A host on which the older build fails stays on it, until a manifest says otherwise.
- **Tests.** `TestNoHostFallsBackFromAWayBackAndTheNextTryIsJudgedLikeTheFirst`.

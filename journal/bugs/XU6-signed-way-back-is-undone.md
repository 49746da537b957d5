# XU6: signed way back is undone

State: open

Known issue (Recovering and upgrading): Signed way back is undone.

Found by a model-run test of version 5, on real hosts.

- **Steps.** One host is off, the only opener of a small authority. The operators sign and publish the way back from a bad build
- **How it shows.** All go back and vote. 40 s later **all return to the bad build by themselves,** and stay there once that host is up
- **What is right.** They stay where the newest manifest puts them
- **Cause, by reading.** The way back is a switch like any other, so `upgrade/trial.go` `judgeTrial` falls back from it, while `change/release.go` `judgeCensus` waives its checks. K38 is the forward case, in which hosts end on a good build
- **Tests.** None yet.

# KN30: floods still push other traffic out of a host's log

State: open

Known issue (other): A flooding neighbour can push the oldest quarter out of a host's traffic log. Two that flood evenly can push out far more, which leaves less evidence.

Found by a model-run reading of the journal and the code, in [suspects](../suspects.md).

- **How it shows.** A full log thins the records of one neighbour that takes more than its share. Two that flood evenly look like a busy host, so nothing is thinned. In the test, 332 of 1,500 honest packets were left.
- **Where to look.** The shares and the thinning in `daemon/hostlog`.
- **Test.** `TestTwoNeighboursEvenFloodsPushNoOtherTrafficOutOfTheLog` is expected to fail. The oldest quarter has no test yet.

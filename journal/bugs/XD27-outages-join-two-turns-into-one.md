# XD27: the list of outages joined two turns into one

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** The standby is down while a feeder comes back and goes off again.
- **How it showed.** One outage covers the time for which it was on.
- **Cause.** A desk that had missed the close kept the first turn's start.
- **Fix.** The next trip's report says that the breaker was closed before it. The first outage then ends at its release, marked `end_unseen`.
- **Tests.** `TestDeskThatWasAwayBooksNoTimeForWhichAFeederWasOn`.

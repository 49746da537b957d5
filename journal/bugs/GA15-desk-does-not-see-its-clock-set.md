# GA15: GA4's fix did nothing on a real host

State: fixed

Found by a soak on real hosts, whose clocks could be set.

- **How it showed.** One dispatcher's host was an hour slow for 12 s, while the other gave an order in a stand-down. The voters then held its own orders, since it did not know that step. No later step came to mend that.
- **Cause.** [The desk](GA4-desk-misses-what-came-under-a-slow-clock.md) waits for its clock to jump, and measured that in elapsed time. Go does so whenever both readings have it. The tests' clocks have none.
- **Fix.** It compares dates. The same story fails on real hosts before that, and passes after it.
- **One more,** in seed 746590688. A desk whose clock had been ahead took a report from then for a late one, and stopped waiting for a slow trip. That takes a clock with no elapsed time, as in the tests.
- **Tests.** `TestClockIsSeenToBeSetByItsDateAndNotByElapsedTime`, which can only look at what is kept, and `TestDeskWhoseClockIsWrongSeesASlowTripThatWasTakenBack`.

# XU19: recovered desk invents an outage

State: open

Known issue (Recovering and upgrading): Recovered desk invents an outage.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Back up a dispatcher's host after an order. The order ends, with no further backup. Later a crew opens and closes that feeder. Recover the host
- **How it shows.** `qmesh outages` has the feeder off from the shed until the crew's close: 38 s, where it was 3 s. The page says only that times may be lacking
- **What is right.** The true end, or none
- **Cause, by reading.** `desk/reports.go` `seenClosed` ends the turn at the breaker's *last* move, however long after `Released`
- **Tests.** None yet.

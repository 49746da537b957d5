# XD27: outages join two turns into one

State: open

Known issue (Dispatching): Outages join two turns into one.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The standby is down while a feeder comes back and goes off again
- **How it shows.** One outage covers the time for which it was on
- **What is right.** No outage then
- **Cause, by reading.** desk/desk.go `take` keeps `Off` when a later step opens it again
- **Tests.** None yet.

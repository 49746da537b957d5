# XD13: restarted gateway makes the standby shed twice

State: open

Known issue (Dispatching): Restarted gateway makes the standby shed twice.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Shed 30 MW while the standby is down. Restart three substations. Start the standby, and stop the leader
- **How it shows.** It shows 12 MW off, books three outages at a measured 0 MW, and trips 18 MW more
- **What is right.** 30 MW
- **Cause, by reading.** gateway/report.go `noteBefore` reads "before" anew after a start. desk/reports.go `seenOpen` takes that for no load
- **Tests.** None yet.

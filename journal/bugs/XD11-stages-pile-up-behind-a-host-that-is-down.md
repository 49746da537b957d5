# XD11: stages pile up behind a host that is down

State: open

Known issue (Dispatching): Stages pile up behind a host that is down.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Restore 32 MW in stages of 10, while their substation's host is down for 45 s
- **How it shows.** 32 MW close together
- **What is right.** 10 MW at a time
- **Cause, by reading.** desk/plan.go `stage` counts from the release, and not from the close
- **Tests.** None yet.

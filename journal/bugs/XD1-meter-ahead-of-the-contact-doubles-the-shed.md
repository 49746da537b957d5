# XD1: meter ahead of the contact doubles the shed

State: open

Known issue (Dispatching): Meter ahead of the contact doubles the shed.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. Shed 24 MW. The RTU's meter shows a trip 1 s before its status point
- **How it shows.** 36 to 48 MW go off and stay off. `feeders` exits 0. With a lag of 0.1 s, 7 of 14 orders tripped too many; with 0.3 s, 12 of 14; with none, 0 of 14
- **What is right.** 24 MW
- **Cause, by reading.** desk/feeders.go `survey` gives an `opening` feeder its present load, which is 0, so plan.go `shortKW` finds the whole order missing
- **Tests.** None yet.

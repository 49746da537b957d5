# XD21: rotation trips feeders that relieve nobody

State: open

Known issue (Dispatching): Rotation trips feeders that relieve nobody.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. A feeder of 10 MW is off, and the others carry 9 in all
- **How it shows.** They trip again and again, with 19 MW off, and it is never relieved
- **What is right.** No such trips
- **Cause, by reading.** desk/plan.go `next` opens what `pick` gives, even if that frees none
- **Tests.** None yet.

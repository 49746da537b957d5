# AC6: retired feeder blocks a shed in a sag

State: open

Known issue (Dispatching): Retired feeder blocks a shed in a sag.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A shed feeder's row is deleted (the manual advises against that). In a sag 24 MW are ordered
- **How it shows.** Voters hold it, exit 2, and 6 MW are off
- **What is right.** It sheds
- **Cause, by reading.** desk/plan.go `step` drops the retired feeder from `Keep`, so `Vote` sees a release. Cause shared with XD19
- **Tests.** None yet.

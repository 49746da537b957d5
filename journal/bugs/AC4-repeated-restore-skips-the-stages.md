# AC4: repeated restore skips the stages

State: open

Known issue (Dispatching): Repeated restore skips the stages.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. 36 MW are off, and `restore` is given four times
- **How it shows.** 36 MW close in 6 s, though the plans say 10 MW every 30 s
- **What is right.** The pause holds across orders
- **Cause, by reading.** desk/plan.go `stage` ignores releases before `p.began`
- **Tests.** None yet.

# ZF23: outstation keeps a dead feeders mw

State: open

Known issue (Switching): Outstation keeps a dead feeders mw.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Two of five voters die
- **How it shows.** A dead substation's feeder has its state lost, and its MW still on line
- **What is right.** Both lost
- **Cause, by reading.** `dispatch/centre/points.go` `show` sets them without `ifSure`
- **Tests.** None yet.

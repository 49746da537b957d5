# AC16: old alarm makes a sound trip a failure

State: open

Known issue (Dispatching): Old alarm makes a sound trip a failure.

Found by a model-run test of version 5, on real hosts.

- **Steps.** SCADA recloses a feeder after an automatic shed, so it pages mismatched. An order of 6 MW names it, and its breaker takes 0.9 s
- **How it shows.** It is called failed at once, and a second feeder trips
- **What is right.** One trip
- **Cause, by reading.** desk/reports.go `seenClosed` takes the older shed's alarm for the step's: a report does not say whose alarm it is. Near ZF17
- **Tests.** None yet.

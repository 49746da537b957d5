# ZF17: busy rtu sheds more than the order

State: open

Known issue (Switching): Busy rtu sheds more than the order.

Found by a model-run test of version 5, on real hosts.

- **Steps.** RTUs run one pulse of 500 ms at a time, and refuse a select meanwhile. Order 9 feeders
- **How it shows.** Replacements begin within 0.6 to 1 s. 13 are tripped, and 8 to 13 are off 8 s later. The others blink, and sound ones may page as failed
- **What is right.** 9 trips. A feeder has about 3 s
- **Cause, by reading.** `gateway/switchgear/alarm.go` `late` raises `missed` at the first refusal, while the trip is still tried. `dispatch/desk/reports.go` `seenClosed` takes any alarm for a failure
- **Tests.** None yet.

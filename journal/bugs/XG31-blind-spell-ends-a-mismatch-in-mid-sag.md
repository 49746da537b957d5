# XG31: blind spell ends a mismatch in mid sag

State: open

Known issue (Switching): Blind spell ends a mismatch in mid sag.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A shed feeder is reclosed in a sag, and pages. Its gateway's meter is down for 12 s
- **How it shows.** The alarm ends for good, with the feeder closed at 49.3 Hz
- **What is right.** It goes on
- **Cause, by reading.** `switchgear/alarm.go` `free` takes no reading for no sag, and `Observe` keeps `Undone`
- **Tests.** None yet.

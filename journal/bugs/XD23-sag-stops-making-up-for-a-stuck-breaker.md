# XD23: sag stops making up for a stuck breaker

State: open

Known issue (Dispatching): Sag stops making up for a stuck breaker.

Found by a model-run test of version 5, on real hosts.

- **Steps.** In a sag, order 12 MW with a limit of 12.5. One breaker is stuck
- **How it shows.** 6 MW are off after a minute, and `shed` has not ended
- **What is right.** Another opens after about 3 s
- **Cause, by reading.** The stuck one fills `roomKW`, and step/check.go `Vote` holds its withdrawal as a close
- **Tests.** None yet.

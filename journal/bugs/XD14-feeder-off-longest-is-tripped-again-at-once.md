# XD14: the feeder that had been off longest was tripped again at once

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A feeder fails to close for four turns. Close it from SCADA, as the manual says.
- **How it showed.** It trips again within 2 s, after 80 s off, ahead of feeders with 16 s.
- **Cause.** A turn was counted up to its release, though the close came much later.
- **Fix.** It counts up to the close.
- **Tests.** `TestFeederThatClosedLateGoesToTheEndOfTheLine`.

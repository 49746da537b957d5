# CG11: a restore exited 0 though protection had tripped a feeder again

State: fixed

Found by a model-run test of a dispatcher's and a crew's work, on real hosts.

- **How it showed.** A feeder closed, and opened 0.4 s later. It read `out`, with no attention.
- **Cause.** The desk took every opening after a close for a crew's.
- **Fix.** One within 10 s of a step's close needs attention until the feeder is closed.
- **Tests.** `TestFeederThatTripsAsSoonAsItIsRestoredNeedsAttention`.

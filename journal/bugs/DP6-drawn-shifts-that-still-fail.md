# DP6: 16 of 10,000 drawn shifts shed too much, or show too little

State: open

Known issue (Dispatching): A shed, a restore and another shed within seconds can trip too much, and a dispatcher's host that has just restarted may overlook a feeder that failed to close.

Found by `TestDrawnShiftsShedWhatWasOrderedAndShowWhatIsOff`, in the seeds from 100,000. Its gateways are models, and none of these was run on real hosts.

- **How it shows.** In one, 30 MW were off under an order of 16. In another, a restarted desk showed 15 MW off where 18 were. In a third, 14 MW were off under a limit of 12, after restarts. The others fail in these three ways, and were not read.
- **Cause.** In the first, trips that a restore had withdrawn had yet to show, and the next order did not count them. The others are not traced.
- **Tests.** `TestOrderCountsTheTripsThatARestoreHasJustFailedToStop` and `TestShiftsThatHaveFailedInALongSweep`, both expected to fail.

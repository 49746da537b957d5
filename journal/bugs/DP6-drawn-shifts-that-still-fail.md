# DP6: 16 of 10,000 drawn shifts shed too much, or showed too little

State: fixed

Found by `TestDrawnShiftsShedWhatWasOrderedAndShowWhatIsOff`, in the seeds from 100,000. Its gateways are models, and none of these was run on real hosts.

| Seeds | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 5 | 30 MW were off under an order of 16 | A restore had withdrawn trips that had yet to show, and the next order did not count them | Such a trip is awaited like any other, for 10 s |
| 10 | A desk with a new disk showed 15 MW off where 18 were, or passed the limit | It ignored all trips of a step that today's table forbids, and trusted gateways to tell. A silent one did not | A feeder that a saved step names, and on which nobody reports, may be off whatever the table says |
| 1 | A restarted desk called a close failed that then took | Its gateway had not had the release yet | It reads `closing` while that step is in force |

- **Cost.** If the withdrawn trips never left, a shed that follows within seconds is up to 10 s late.
- **Tests.** `TestOrderCountsTheTripsThatARestoreHasJustFailedToStop`, `TestBlankDeskCountsASilentFeederThatHasBecomeExemptAgainstTheLimit`, and the 16 seeds in `TestShiftsThatHaveFailedInALongSweep`.

Each seed now plays a rougher shift too, with late meters, busy RTUs, mixed pilots, new groups and orders in a row. That found [DP7](DP7-withdrawn-trip-misleads-the-desk.md). With it mended, the 10,000 seeds from 500,000 pass.
`.ci/check-actuator` takes out the fixes of XD1, XD2, XD5 and XD9, and the shifts find each.

# LW3: a gateway that crashes at a trip makes the order shed one feeder too many

State: open

Known issue (wrong): If a gateway crashes within about 0.1 s of a dispatcher's trip, that feeder is not counted, and one more is shed. The screen names it. Close it by name.

Found by a model-run test of the fixes, on real hosts. It is the cost of the fix of [KN6](KN6-crews-opening-counts-as-shed-after-a-crash.md): version 7 counted such a feeder, also if a crew had opened it.

- **Cause.** A trip is not on record before it leaves, so after the crash it looks like a crew's opening.
- **Not tried.** A dispatcher's trip, unlike a sag's, could wait a moment for the disk.
- **Expected failure.** `TestTripThatLeftJustBeforeACrashIsStillTheOrders`

# LW3: a gateway that crashes at a trip makes the order shed one feeder too many

State: limit

Found by a model-run test of the fixes, on real hosts. It was the cost of the fix of [KN6](KN6-crews-opening-counts-as-shed-after-a-crash.md): version 7 counted such a feeder, also if a crew had opened it.

- **How it showed.** A gateway crashed within 0.1 s of a dispatcher's trip. That feeder was not counted, and one more was shed.
- **Cause.** A trip was not on record before it left, so after the crash it looked like a crew's opening.
- **Fix, on a sound disk.** A step's first trip of a breaker that reads closed is stored before it joins the device's line. All trips of one step share that write, and wait 0.25 s for it at most.
  The record ends if the trip does not leave, or once the contact has been read.
- **Tests.** `TestTripThatLeftJustBeforeACrashIsStillTheOrders` fails without it. `TestCrewsOpeningAfterACrashDoesNotPassForATripThatNeverLeft` and `TestOnlyAStepsTripWaitsForASlowDiskAndOnlyForAMoment` guard its two costs.
- **Cost.** A dispatcher's trip leaves a write or two later. A sag's waits only if it comes for the same breaker just then.
- **Limit.** A disk and a breaker cannot change in one step, so some pair of runs always looks the same after a crash.
  If the record is stored, the trip still in line, and a crew opens that feeder while the gateway is down, it counts as shed, as in [K1](K1-opening-just-after-a-trip.md). It has no permit, so the mesh never closes it.
  If the disk takes over 0.25 s, the trip goes without its record, and a crash just then sheds one more, which the screen names. So does one at a trip that is tried again.
- **Not chosen.** To store each trip when its turn on the line comes. Fifty breakers of one device would wait for fifty writes, and so would a sag's trips behind them.
  To store the later tries too. The state would then say "on its way" for much of the time in which a device refuses, which is when crews go out.

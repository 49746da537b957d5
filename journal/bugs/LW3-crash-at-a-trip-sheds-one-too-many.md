# LW3: a gateway that crashes at a trip makes the order shed one feeder too many

State: partly fixed

Known issue (wrong): If a gateway crashes just at a dispatcher's trip that is tried again, or while its disk is slow or failing, that feeder is not counted, and one more is shed. The screen names it. Close it by name.

Found by a model-run test of the fixes, on real hosts. It was the cost of the fix of [KN6](KN6-crews-opening-counts-as-shed-after-a-crash.md): version 7 counted such a feeder, also if a crew had opened it.

- **How it showed.** A gateway crashed within 0.1 s of a dispatcher's trip. That feeder was not counted, and one more was shed.
- **Cause.** A trip was not on record before it left, so after the crash it looked like a crew's opening.
- **Fix, on a sound disk.** A step's first trip of a breaker that reads closed is stored before it joins the device's line. All trips of one step share that write, and wait 0.25 s for it at most.
  The record ends if the trip does not leave, or once the contact has been read.
- **Tests.** `TestTripThatLeftJustBeforeACrashIsStillTheOrders` fails without it. `TestCrewsOpeningAfterACrashDoesNotPassForATripThatNeverLeft` and `TestOnlyAStepsTripWaitsForASlowDiskAndOnlyForAMoment` guard its two costs.
- **Cost.** A dispatcher's trip leaves a write or two later. A sag's waits only if it comes for the same breaker just then.
- **Limit.** A disk and a breaker cannot change in one step, so some pair of runs always looks the same after a crash.
  If the record is stored, the trip still in line, and a crew opens that feeder while the gateway is down, it counts as shed, as in [K1](K1-opening-just-after-a-trip.md). It has no permit, so the mesh never closes it.
- **What is left.** A trip goes without its record if it is tried again, or if the disk fails or takes over 0.25 s. A crash just then sheds one more.
  We called that a limit too, and a second reading did not agree. Those runs look like a crew's opening only because the gateway does not write, or does not wait. One refusal and one crash on a sound disk are enough.
- **Expected failure.** `TestSecondTryIsOnRecordBeforeItLeaves`. `TestFirstTryIsOnRecordBeforeItLeaves` is the same with no refusal, and passes.
- **Not chosen.** To store each trip when its turn on the line comes. Fifty breakers of one device would wait for fifty writes, and so would a sag's trips behind them.
  To store the later tries too. The state would then say "on its way" for much of the time in which a device refuses, which is when crews go out.
- **Not tried.** To store a later try only while it is in flight, and end the record at its refusal, as for the first.

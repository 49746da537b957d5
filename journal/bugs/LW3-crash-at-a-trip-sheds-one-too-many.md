# LW3: a gateway that crashes at a trip makes the order shed one feeder too many

State: partly fixed

Known issue (wrong): If a gateway crashes just at a dispatcher's trip and its disk fails, hangs or is lost, that feeder is not counted, and one more is shed. The screen names it. Close it by name.

Found by a model-run test of the fixes, on real hosts. It was the cost of the fix of [KN6](KN6-crews-opening-counts-as-shed-after-a-crash.md): version 7 counted such a feeder, also if a crew had opened it.

- **How it showed.** A gateway crashed within 0.1 s of a dispatcher's trip. That feeder was not counted, and one more was shed.
- **Cause.** A trip was not on record before it left, so after the crash it looked like a crew's opening.
- **Fix, unless the disk pages.** Each try at a step's trip is stored before it joins the device's line. All trips of one step share that write, and wait until it ends or `bad_disk` pages.
  The record ends at once if the try is refused or does not leave, or once the contact has been read.
  After a try that has not reached the device, the next is not stored and sends nothing. It only finds that the line is back, so a dead line leaves no record for a crew's opening to pass under.
- **Tests.** `TestTripThatLeftJustBeforeACrashIsStillTheOrders`, `TestSecondTryIsOnRecordBeforeItLeaves`, `TestTryOnALineThatIsBackIsOnRecordBeforeItLeaves` and `TestTripIsOnRecordBeforeItLeavesThoughTheDiskIsSlow` fail without it.
  `TestCrewsOpeningAfterACrashDoesNotPassForATripThatNeverLeft`, `TestOnlyAStepsTripWaitsForAHungDiskAndOnlyUntilThatPages` and `TestSagsTripDoesNotWaitBehindAStepsThatWaitsForTheDisk` guard its costs.
- **Cost.** A dispatcher's trip leaves a write or two later, and 0.25 s later still on a line that has been dead. A device that refuses costs up to eight writes a second until the step expires. A sag's trip waits for none of this.

  | A write takes, on the fake clock | 0.2 s | 0.3 s | 0.6 s | 1 s | 1.9 s |
  | --- | --: | --: | --: | --: | --: |
  | The trip leaves after | 0.2 s | 0.3 s | 0.8 s | 4 s | 4 s |

  Those are single runs, and no bound. Over eight starting moments, the longest were 4.9 s for writes of 1 s, and 5.7 s for 1.9 s.
  On real hosts a write is two fsyncs. With each at 0.8 s, the trip left 2.3 s, 7 s and once 10 s after the order.
  A first try that waits past its round's first second needs the voters' word. So it is withdrawn, its record is undone, and the next try is stored anew.
  With a write already under way that makes four. To keep the record while the voters answer would save two, and give a crew's opening longer to pass under it. That was not tried.

- **Limit.** A disk and a breaker cannot change in one step, so some pair of runs always looks the same after a crash.
  If the record is stored, the trip still in line or about to be refused, and a crew opens that feeder while the gateway is down, it counts as shed, as in [K1](K1-opening-just-after-a-trip.md). It has no permit, so the mesh never closes it.
- **What is left.** A trip goes without its record if the write fails, or has taken 2 s. A crash just then sheds one more, and so does one that takes the state with it before any report, as in night 3300497. `TestTripIsTheOrdersAfterACrashThoughTheDiskHasFailed` is expected to fail.
- **The two runs.** Nothing can be stored. The trip leaves and the gateway crashes, or it crashes and a crew opens the feeder. The next process finds the same, and only the first is shed load.
  Only a gateway that refused to trip would part them. Full disks across a fleet would then stop an emergency order, which version 7 carries out.
  A model-run second reading **refuses this as a proof.** It takes the gateway's disk for the only place for a record. Shared memory outlasts a crash of the process, and an acknowledged message to a dispatcher's host outlasts a lost state too. Neither was tried. The runs look the same only if those fail as well.
- **Not chosen.** To store each trip when its turn on the line comes. Fifty breakers of one device would wait for fifty writes, and so would a sag's trips behind them.
- **What failed.** The first fix stored only a first try, and waited 0.25 s at most. One refusal or a slow card, and one crash, were enough.

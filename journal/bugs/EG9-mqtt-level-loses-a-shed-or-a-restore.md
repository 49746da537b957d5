# EG9: an MQTT level lost a shed or a restore

State: partly fixed

Known issue (Switching): An MQTT device that checks `expires`, and whose link stalls for over 5 s, can take a shed and refuse its restore. The gateway pages.

Found by a model-run test of switching and dispatching, on real hosts.

- **How it showed.** A level's read-back was dead, and its device was away for the first 6 s of a sag. It never got the shed.
  Or the device's link stalled for 12 s, and it then took a shed and refused the restore as expired. Both paged.
- **Cause.** The broker keeps a trip for only 2 s if it is repeated, and a level with no reading is not. A close expires after 5 s, and a trip with its order.
- **Fix.** A trip counts as repeated only if it would be.
- **What is left.** The stall. A close that comes 12 s late looks the same to the device whether or not a lockout was set meanwhile, so it is refused.
- **Not chosen.** To let trips expire after 5 s too. A device whose clock is 5 s ahead would then refuse every shed.
- **Tests.** `TestShedOfALevelThatCannotBeReadMayWaitForItsDevice`. `TestDeviceBehindALongStallTakesNoShedWithoutItsRestore` is expected to fail.

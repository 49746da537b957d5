# ZL1: a slow disk holds up a dispatcher's trip

State: open

Known issue (late): A gateway's disk that takes a second or more to write holds up a dispatcher's trip for up to 6 s.

Found by a model-run second reading of [the changed tests](../changed-tests.md). A test had allowed such a trip 0.26 s on a hung disk, and now allows 2.5 s.

- **Cause.** The fix of [LW3](LW3-crash-at-a-trip-sheds-one-too-many.md) has each trip wait for its record, until one write has taken 2 s. The trip waits for other writes too, and no limit holds for the sum. Version 7 waited for no disk.
- **How it shows,** on the fake clock, at five moments each. A sag's trip does not wait.

  | A write takes | 0.2 s | 0.6 s | 1 s | 1.9 s | for ever |
  | --- | --: | --: | --: | --: | --: |
  | The trip leaves after | 0.2 s | 0.6 to 0.8 s | 2.0 to 4.5 s | 3.8 to 5.6 s | 0 to 2.4 s |

- **The old demand cannot come back.** After 0.26 s a hung disk looks like one that takes 0.3 s, on which the trip must be on record.
- **Expected failure.** `TestStepsTripWaitsForNoMoreThanTwoWritesOfASlowDisk` allows 2.5 s at 1 s a write, for the one under way and the trip's own.
- **Not tried.** To let the record go ahead of other writes. A limit on the sum would send more trips with no record.

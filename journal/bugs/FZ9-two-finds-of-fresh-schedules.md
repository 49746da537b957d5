# FZ9: a wrong receipt, and a failure that a follower never got

State: fixed

Each showed in one of [100,000 schedules](../outside-check-7.md#fresh-schedules), and also on a build from before the last fixes.

| Seed | What happened |
| --- | --- |
| 41036798 | A message with 12 hours to live was delivered, and its sender repeated it three times among mishaps of disks. It was then called undeliverable, though it had been confirmed in time |
| 41024921 | A follower polled a healthy host, and got neither the failure of one slot nor an error. Fixed with [IC3](IC3-standby-is-told-no-outcome.md) |

**The wrong receipt.** The receiver's host, on a new disk, held the message as a gap that it had never handed over, and that gap overruled the reader's cursor. The cursor now wins over such a gap, if the message may have been delivered before.
A program that confirms by number alone, and whose gap came from the lost disk, is believed too, as it already was when its cursor came first.
The seed is in `TestSchedulesThatOnceFailedKeepEveryPromise`, and fails without the fix. It has no story of its own, and why the run was blank was not traced.

# FZ9: a wrong receipt, and a failure that a follower never got

State: open

Known issue (Sending messages): In simulation, one consumed message was called undeliverable.

Each showed in one of [100,000 schedules](../outside-check-7.md#fresh-schedules), and also on a build from before the last fixes. Neither is traced, and only its seed shows it.

| Seed | What happened |
| --- | --- |
| 41036798 | A message with 12 hours to live was delivered, and its sender repeated it three times among mishaps of disks. It was then called undeliverable, though it had been confirmed in time |
| 41024921 | A follower polled a healthy host, and got neither the failure of one slot nor an error. Fixed with [IC3](IC3-standby-is-told-no-outcome.md) |

# AC7: a backlog from the broker passed for fresh

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** MQTT meters had no `time_key`, and the lines from the broker were too thin. A sag of 3 s brought no trip or page, and then a trip 18 s later.
- **Cause.** A message was dated when it was read, unless the gateway itself had stood still.
- **Fix.** The broker answers a ping behind all that it has queued. So a message is newer than the last ping that was answered, and gets that date once it is over 1.5 s ago. A backlog is then stale, and pages.
- **Cost.** Two pings a second, for a broker with an undated point. On a line whose round trip takes over 1 s such readings count as older than they are, and over 1.5 s they need a longer `max_age`.
- **What it cannot see.** A delay under 1.5 s, a broker that lets its answer overtake its queue, and a delay before the broker. See [RG4](RG4-readings-that-waited-count-as-fresh.md).
- **Tests.** `TestReadingFromABacklogIsNotFresh`.

# VB5: with a voter down, a restore soon after a restart of the writer's host waits 7 s, and may expire

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it shows.** One of five voters is down, and the writer's host is restarted during a sag. A restore of the next 14 s leaves about 7 s late, and is `held_back` meanwhile. One with `valid_for = "8s"` sometimes expires, and the feeder stays open.
There was no delay 30 s after the restart.

**Cause, as far as it is traced.** A close waits for the host's listing of the slots since the shed. The restarted host showed most of the last 100 as `catching up`, and each listing of those took 6 s, for as long as it was watched, which was a minute.
So the wait seems to be the host's, for the voter that is down.

**No fix was tried.** The gateway cannot go without that listing, since it might close after an operator's shed that it has not seen.

**Test.** `restore-waits-after-a-hosts-restart.py` is expected to fail.

**Version 5.** The listing waited 6 s for the dead voter, though it could only have turned `unused` into `empty`. A reader's lookup now ends 1.5 s after the last answer if a quorum has called its slots unused.
The gateway also reads no slot from before its shed. On real hosts the close then came 0.1 s after the tally. With four voters, one dead and one restarted, the slots before the restart stay unknown, and the restore is held back and pages.
Test: `TestListingThatAQuorumCallsUnusedDoesNotWaitForADeadVoter`.

# VB5: with a voter down, a restore soon after a restart of the writer's host waits 7 s, and may expire

State: open

Found by a model-run test of the gateway, on real hosts.

**How it shows.** One of five voters is down, and the writer's host is restarted during a sag. A restore of the next 14 s leaves about 7 s late, and is `held_back` meanwhile. One with `valid_for = "8s"` sometimes expires, and the feeder stays open.
There was no delay 30 s after the restart.

**Cause, as far as it is traced.** A close waits for the host's listing of the slots since the shed. The restarted host showed most of the last 100 as `catching up`, and each listing of those took 6 s, for as long as it was watched, which was a minute.
So the wait seems to be the host's, for the voter that is down.

**No fix was tried.** The gateway cannot go without that listing, since it might close after an operator's shed that it has not seen.

**Test.** `restore-waits-after-a-hosts-restart.py` is expected to fail.

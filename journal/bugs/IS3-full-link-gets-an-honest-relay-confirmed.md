# IS3: a full link got an honest relay confirmed

State: fixed

Found by a model-run test of the mesh at its limits.

- **How it showed.** A link fell back to 128 kbit/s behind a buffer of 200 kB. A minute later the relay before it was confirmed, which pages.
- **Cause.** Test packets waited in the modem for longer than a test does, and so did the far host's excuses. The relay saw no queue of its own.
- **Fix.** Heartbeats cross the same queue. A link whose heartbeats are 1.5 s late, either way, *lags*, and that excuses what is lost on a test's last link. A probe is not lost until it has had the relay's round trip and that margin. An echo that comes after its test still brings its excuses.
- **Cost.** No traffic: one more bit in a byte that heartbeats had. A dropper can plead that its links lag, as it could plead resets, and is then listed for its excuses and not confirmed. One that truly holds back its own heartbeats cannot be told from a slow link.
- **Tests.** `TestRelayFailsNoTestForALinkWhoseModemHoldsSeconds`, `TestDropperIsConfirmedWithinAMinuteThoughOneOfItsLinksLags`.

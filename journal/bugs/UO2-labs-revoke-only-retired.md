# UO2: the lab's `revoke` only retired a host

State: fixed

Found by a model's run of `scenarios/readmit.toml`, on real hosts. The director stalled for about 24 s, the readmission came late or never, and the goal was missed. The fault was the lab's alone.

**Cause.** The event's manifest dropped the host, and did not call it revoked. `publish` checks a retirement first, and may refuse it.

**Fix.** The manifest calls it revoked. That scenario then met its goals. The seven kept drawings with a `revoke` still pass, and `round-late-behind-messages` still misses messages.

**Test.** `TestRevokeRevokesAndDoesNotOnlyRetire`.

**Cost.** Those eight drawings now play a slightly different manifest from the one with which they first failed.

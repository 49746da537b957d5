# JF2: a shed of over 60 MQTT relays made the gateway hang up on a sound broker

State: fixed

Found by a model-run test on real hosts, at a round trip of 600 ms.

- **Cause.** Each command has a ping ahead of it, and 60 unanswered pings counted as silence.
- **Fix.** The limit leaves out one ping for each command that awaits its answer.
- **Tests.** `TestLargeDistantSiteTakesEveryCommandOfAnOrderJustAfterALogin`, with no limits.

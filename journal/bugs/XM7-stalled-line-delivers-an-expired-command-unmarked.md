# XM7: stalled line delivers an expired command unmarked

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** An idle `qmesh listen` reaches its host over TLS. The line drops packets for 3 s.
- **How it shows.** "close" is printed 2.8 s after its expiry, unmarked. No agent was slow.
- **What is right.** A gap or a mark.
- **Cause.** As XM6. The update's `clock_ms` would show the delay.
- **Fix.** That of [XM6](XM6-receive-returns-an-expired-command-unmarked.md). The library passes over a reading of the host's clock that was held up, so the stall counts.
- **Tests.** `TestMessageThatExpiresOnItsWayFromTheHostIsAGap`.

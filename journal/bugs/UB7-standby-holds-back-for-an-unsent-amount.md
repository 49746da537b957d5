# UB7: a standby held back a shed because of an amount that nobody had sent

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** The writer of a topic with no read-back hung through a sag of 60, and was killed. The next sag ordered 30, which was `held_back`.

**Cause.** That of [UB4](UB4-standby-lowers-the-second-time.md): the unsent 60 passed for the output's last value.

**Fix.** The same.

**Test.** Its test went with the marks that gateways shared (now `TestStandbyGoesByTheReadBackAndNotByWhatWasOrdered`).

**Cost.** None.

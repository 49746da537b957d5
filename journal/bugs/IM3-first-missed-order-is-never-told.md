# IM3: an actuator that had seen no round told only of the newest missed order

State: fixed

Found by a model-run test of the clients, on a quiet authority.

- **Cause.** The backlog began only at a verified round, so that a wrong clock could not place it.
- **Fix.** It also begins at a slot that the voters call empty, if both clocks call that recent.
- **Test.** `TestEachOrderIsMissedThoughTheActuatorHadSeenNoRoundBeforeItWasDown`.
- **Cost.** Such an actuator writes its state once in 512 slots.

# UA9: after damage to the outbox, an agent's next message made gaps of its queued ones

State: fixed

**Found by** a model-run test of the fix of [TA3](TA3-repeat-after-a-damaged-outbox.md), on real processes.

**How it showed.** A message was queued, and its host restarted without `store.keys` between two calls. The agent's next message was taken, and the first became a gap before the agent could know.

**Cause.** A new message ended the wait for repeats before the host checked its `skip`.

**Fix.** Only a batch that is taken ends the wait. So the next message is refused with `out_of_range`, as after the loss of the whole disk. On real processes both messages now come.

**Test.** `TestNextMessageAfterALostRowWaitsUntilThatIsSentAgain`.

**Cost.** An agent that neither repeats nor skips is refused for up to 10 s. The limits of that wait are those of [TA3](TA3-repeat-after-a-damaged-outbox.md).

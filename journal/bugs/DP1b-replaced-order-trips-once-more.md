# DP1b: a step can trip while a new order's round is still open

State: open

Known issue (Dispatching): If two dispatchers' steps cross, the replaced order may switch a feeder before the new one is saved, and the next step undoes that.

Found by a model's reading of the manual and the journal.

- **How it shows.** A restore's round is slow, and another host's step of the old order is saved in the next slot. Its feeders are off for some seconds.
- **Cause.** A gateway that asks for newer orders takes a round that is still open for one that has saved nothing yet.
- **Not tried.** The gateway could wait for the open rounds of earlier slots, which may take their whole deadline.
- **Tests.** `TestStepWaitsForTheOpenRoundBeforeIt`, expected to fail.

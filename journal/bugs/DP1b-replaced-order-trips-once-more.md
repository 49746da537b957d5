# DP1b: a step tripped while a new order's round was still open

State: fixed

Found by a model's reading of the manual and the journal.

- **How it showed.** A restore's round is slow, and another host's step of the old order is saved in the next slot. Its feeders were off for some seconds.
- **Cause.** A gateway that asked for newer orders took a round that was still open for one that had saved nothing.
- **Fix.** The actuator is not current while a step's round is open in a slot before a saved step. A motion that reaches the voters only after that step is held by them, since its proposer did not know it.
- **Cost.** A step that crosses another waits for that one's outcome, which may take its deadline. So does any close at that moment.
- **Tests.** `TestStepWaitsForTheOpenRoundBeforeIt`, which has moved to the actuator: the gateway's bench has no open rounds. No crossing was made on real hosts.

# ZO1: the repeat of a saved id made a new proposal `aborted`

State: fixed

Found by a model-run test of the operator's tools, on real hosts. Version 7 did not show it.

- **How it showed.** "restore" was saved, and its agent moved. There it proposed "shed", and then repeated "restore". "shed" was refused for good, as if a later proposal had passed it. A new disk did the same.
- **Cause.** The host did not have the old round yet, so the repeat got a new place behind "shed". When the round came, it passed all before that place.
- **Fix.** An agent gave an id no later than its round opened. So a round that names this agent as its proposer moves the place back to that time (`intake/places.go`).
- **Test.** `TestRepeatOfASavedIDPassesNothingThatCameAfterItsRound`.
- **Cost.** None.
- **Not chosen.** To do so for another agent's round too. This agent gave that id second, so a refusal keeps its order. And a standby's slow clock would let "restore" follow "shed".

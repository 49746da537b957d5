# NC6: a standby refused the id of a round that was still open

State: fixed

Found by a model-run test of the core. A round counted as stuck once another was saved 12 slots after its opening, whatever its deadline.

**Fix.** The count begins at the deadline. `TestStandbyGivesTheRunningRoundOfAnIDHoweverManyWereSavedSince` shows it.

**Cost.** None that is known.

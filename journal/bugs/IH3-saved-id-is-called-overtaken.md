# IH3: the repeat of a saved and pruned id was called `aborted`

State: fixed

Found by a model-run test of history. The round was pruned, the id had been repeated once, and the agent had proposed something else since.

**Cause.** A pruned id waits in the queue while the archivers are asked, so it got a place. Only a new result ended that. The queue then looked at the mark before it looked the id up.

**Fix.** A passed id is looked up first, by a host that has caught up. An id that is found saved loses its place.

**Test.** `TestPrunedIDIsNeverCalledPassed`.

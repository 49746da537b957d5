# KN23: an id that was dated as its host started was refused at every try

State: fixed

Seen once by the outside check, and traced by a model-run test of history. An opener started on a new disk, beside a dead voter of four.

**Cause.** `Describe` gave the slot in which the host had started. A new disk cannot speak for the ids of that slot.

**Fix.** In that case `presentSlots` gives the next, which is also the first that the host could open.

**Test.** `TestIDThatIsDatedAsAHostStartsOnANewDiskIsSavedBesideADeadVoter`. The case that found it demanded the old date as a check of its own speed, and now reads the clock for that.

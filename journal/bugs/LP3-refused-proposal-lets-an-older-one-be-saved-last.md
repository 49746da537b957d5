# LP3: a third proposal let an older one be saved last

State: fixed

Found by a model-run test of the fixes, on real hosts. "restore" named a slot three ahead, and the later "shed" waited for any. A third proposal named an earlier slot, and was refused. "shed" was saved, and then "restore".

**Cause.** The third put "restore" behind all of its agent's places, also those that name no slot.

**Fix.** A proposal is moved only past others that wait for named slots. Otherwise it keeps its place, and is refused once a later one has a round.

**Wrong guess.** That the refusal mattered. A third proposal that is queued did the same.

**Cost.** An agent that books slots out of order, with any other unsaved id in between, may have to give the first booking again under a new id.

**Test.** `TestNamedSlotMovesNoProposalBehindOneThatNamesNone`.

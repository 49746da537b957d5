# CR2: a saved tally stayed overdue behind 32 open slots

State: fixed

Found by a model-run test of the clients' record, on four real hosts.

**How it showed.** The opener said `saved` while 36 later rounds were open. All lost power, the opener never returned, and the others read the slot as overdue for good.

**Cause.** A start loads only a term's newest 32 open slots. Those could not close without referees, so the slot with the [kept record](KH4-open-slot-stops-pruning.md) never had its turn.

**Fix.** Slots with a kept record are loaded first, 16 at a time. A record that proves false is deleted, and gives up its place.

**Cost.** One more look at the disk when an overdue slot closes.

**Tests.** `TestSavedTallyIsFoundAgainBehindManySlotsThatCannotClose`.

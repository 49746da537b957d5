# NC5: with a long period, a slot stayed overdue until the period ended

State: fixed

Found by a model-run test of the core. A voter that had only heard of a round stayed in the opener's view until the slot's end, in case another opener came.

**Fix.** It does so only if that round's opener had no right to the slot. `TestSlotClosesLongBeforeALongPeriodEnds` shows it.

**Cost.** None that is known.

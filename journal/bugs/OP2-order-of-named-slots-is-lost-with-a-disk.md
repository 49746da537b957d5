# OP2: the order of named slots was lost with a disk

State: fixed

Found by a model-run reading of the changed tests, in the schedules of seeds 148, 5153 and 9828. It was seen only in the simulator, and was never released.

- **How it showed.** An agent proposes "second" for the third slot ahead, and then "first" for the second. Its host comes back on a new or old disk. Given again with no slot, "second" was saved before "first", though the copies had been made in time.
- **Cause.** `orderByNamedSlots` gives "second" a later arrival, and sends a copy of that. But keepers held on to an id's earliest arrival, so that no retry can move it back.
- **Fix.** A copy says whether its agent has moved it. Such a copy replaces any that is not moved, and an earlier one that is. Keepers and the recovering host use the one rule, `replaces`.
- **Cost.** One byte in each packet about a place.
- **Test.** `TestOrderOfNamedSlotsOutlastsTheDisk`. Its four cases with a new or old disk fail without the fix.

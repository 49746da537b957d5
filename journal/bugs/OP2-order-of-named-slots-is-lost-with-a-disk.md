# OP2: the order of named slots is lost with a disk

State: open

Known issue (wrong): If an agent books a slot and then an earlier one, and its host loses its disk before either opens, their retries can be saved in the wrong order.

Found by a model-run reading of the changed tests, with [a stricter schedule](../patches/queue-faults-on-top.patch) on seed 148. It was seen only in the simulator.

- **How it shows.** An agent proposes "second" for the third slot ahead, and then "first" for the second. Its host comes back on a new disk. Given again with no slot, "second" is saved before "first", though the copies were made in time. By reading, a move of the agent does the same.
- **Cause.** `orderByNamedSlots` in `vote/intake` gives "second" a later arrival, and sends a copy of that. But `keep` and `placeAt` hold on to an id's earliest arrival, so that no retry can move it back.
- **Not tried.** Moving the earlier slot's place forward, or numbering the copies of a place.
- **Test.** `TestOrderOfNamedSlotsOutlastsALostDisk` is expected to fail. Its control is `TestOrderOfNamedSlotsOutlastsARestart`.

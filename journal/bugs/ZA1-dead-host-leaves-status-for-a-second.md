# ZA1: a dead host leaves `status` for a second when its neighbours come back

State: open

Known issue (other): A host that died while its neighbours were cut off is missing from `status` for a second as they return.

Found by a model-run check of the clients' record, on real hosts. Version 7 has it too.

- **How it shows.** A host dies while both its neighbours are cut off. For 0.3 to 1 s after their return, the status does not list it. The spare is not wrong.
- **Cause.** By reading, a host counts as reached through a returned neighbour until that one has reported the lost link. [KN7](KN7-spare-counts-a-voter-that-died-while-cut-off.md) mended only the spare.
- **Not tried.** To keep such a host listed until a way to it has settled. A living one would then be listed for up to 12 s after each heal.
- **Expected failure.** `TestHostThatDiedWhileItsNeighboursWereCutOffStaysOutOfReach`.

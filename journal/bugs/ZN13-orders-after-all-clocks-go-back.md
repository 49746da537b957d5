# ZN13: an order misjudges times after all clocks have been set back

State: open

Known issue (wrong): After all clocks have run ahead and been set back, a standing order can miss that SCADA has taken over, and go on shedding. A restore by hand can close its feeders, its screen can miss a lost permit, and a later order may be unable to close a sag's feeder. Stand down before you set the clocks.

Found by [the drawn nights](../switching-nights.md), in seeds 5502013, 5502194, 5500854 and 5501350.

- **Cause, by reading.** The desk measures a stall, and the time since a trip, by the dates of steps. A gateway compares a sag's shed with a permit by their dates. Dates from the fast clocks then lie ahead, and a gateway drops such steps with their holds.
- **No fix was tried.** Elapsed time would serve one process, but each of those must also outlast a restart and agree between two desks.
- **Expected failure.** `TestOrderGivesWayToACloseInAStallThoughAllClocksHaveGoneBackInIt`, for the first.

# ZN13: an order misjudges times after all clocks have been set back

State: open

Known issue (wrong): After all clocks are set back, an order can miss that SCADA has taken over, close two stages at once, show a wrong screen, or be refused. A restore can close an order's feeder, or open a reserve after a resume. Stand down before you set the clocks, and look at the breakers before you resume.

Found by [the drawn nights](../switching-nights.md), in seeds 5502013, 5502194, 5500854 and 5501350.

- **Probably the same,** by their stories alone: 6603190, 6603233, 6603885, 6605700, 6606723, 6606901, 6607030, 6607896 and 6609941.
- **Cause, by reading.** The desk measures a stall, and the time since a trip, by the dates of steps. A gateway compares a sag's shed with a permit by their dates. Dates from the fast clocks then lie ahead, and a gateway drops such steps with their holds.
- **No fix was tried.** Elapsed time would serve one process, but each of those must also outlast a restart and agree between two desks.
- **Expected failure.** `TestOrderGivesWayToACloseInAStallThoughAllClocksHaveGoneBackInIt`, for the first.

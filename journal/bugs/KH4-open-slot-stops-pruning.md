# KH4: a slot that stays overdue stops archiving and pruning

State: limit

Known issue (Voting): While a third of the voters are dead, a reboot of another can leave its round overdue, if no host had called it saved.

Found by a reading of the code, and shown by model-run tests of rounds and of the client record. A voter with over a third of the agents restarts in a round, or one of four is dead and another restarts.

**Cause.** A mark said that all slots below it were archived, so none could pass an open slot without dropping its lock.

**Fix.** A mark lists exceptions (`history/exceptions.go`). A voter signs one only if it excepts every slot that the voter holds open or has no archive's word for, and none that is archived already.
Excepted slots keep their locks, are compared by new disks, and close as usual. Archivers pass an unsettled slot after ten minutes, and their receipts name it.

**Tests.** `history/exceptions_test.go`.

**Cost.** A mark has a new field, which is left out when empty, so old marks keep their bytes. With 64 runs of open slots, pruning stops at the next.

**What has no fix.** The slot itself stays `overdue`. The restarted voter may have an old disk, and those who answer may lie or not know. So one history in which a tally was saved, and one in which none was, show the same bytes.
Only the absent voter's word tells them apart, and with a host that holds over a third there is no such word.

With [referees](../referees.md) that takes 3f+1 voters. Until they were [counted by hosts](../three-trips.md), a heavy one was enough. Of five, one may be dead while another restarts.
`TestRoundInWhichAVoterRestartsClosesThoughAnotherOfFourIsDead` shows it.

**It could strand a saved tally.** Seed 61015933 of 8408ae33 saved one among four voters. Within 1.5 s all lost power, and one was retired. The record was on no disk yet, since it waited 2 s for a lazy sync, and the three could not use their locks.

A model-made review then showed that it needs no blackout (KH4a). The opener says `saved` and dies, one other voter restarts, and the slot stays overdue.

**Second fix.** Where a bare quorum has no referees, whoever makes a tally's record first has the voters sync it (`round/keeping.go`). It is called saved only once every quorum includes a holder.
A holder that hears no outcome does the same in its turn, which needs no referees. [KH4c](KH4c-fourth-trip.md) has the cost.
`TestTallyThatOneHostHasCalledSavedOutlastsThatHostAndABlackout` fails without it, with four voters and with seven.

At first, over 16 voters of uneven weight skipped that step, to keep their deadlines. A saved tally could be stranded there too, so the exception is gone:
`TestSavedTallyOutlastsAThirdOfManyVotersOfUnevenWeight`. A lying opener can skip the step anywhere.

**Third fix.** A restart with a [voucher](../vouchers.md) leaves no slot overdue (KH4b): `TestVoterDoesWithoutRefereesOnlyIfEachOfItsStartsWasVouchedFor`.

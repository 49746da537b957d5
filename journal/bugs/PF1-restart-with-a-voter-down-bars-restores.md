# PF1: after a blackout, or a restart with one voter down, gateways held every restore back

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts, as PF1 and PF8. The load stayed off, with `held_back`. Version 3 did not have it.

**Cause.** A gateway's restore must know every slot since the shed, in case an operator has shed too. The slots of a blackout are not `empty` for as long again, nor those around a restart while a quorum needs that voter.

**Fix.** The host marks such a slot `unused` if it has ended on the clocks of a quorum that has caught up and knows of no round there. That quorum meets any that saved a tally.
The actuator goes by the mark until its clock is put back, and then reads again all since its last order. The slot still does not read `empty`.

**Tests.** `TestRestartedVoterSaysOfNoEarlierSlotThatItIsUnusedUntilItHasHeardItsReferees`, `TestSlotOfABlackoutIsKnownToBeUnused`, `history/unused_test.go`, and two cases of `TestNoOldOrderPassesForANewOne`.

**Cost.** A few bytes in a voter's report.

**What that left.** A marked slot could hold a tally in two ways. An actuator still finds the tally if a later round names it.

- A liar hides it, a second holder has been restored, and the others are down. A restore looks like a restart, so to rule this out is to have the first bug back.
- A quorum's clocks come back to the slot. A blackout looks like a jump of all clocks, so a promise would let one wrong step use up hours of slots.

**Failed attempts.** The first mark wanted a quorum's pledges, which nobody gives for a blackout. The second let the reader work it out from `Oldest`. A reader whose clock was ahead then marked slots that were still to come,
and any reader marked lost and pruned ones ([QA3](QA3-lost-tally-reads-unused.md)). Each voter now says it for each slot.

**Rejected.** Passing over the slots between a round and the one that it names as the last. Only its opener vouches for that name.

**A restore that expired while it was held back** was never proposed again. Now its gateway proposes it once all slots since the shed are known, and only outputs that never got the first take it:
`TestRestoreThatWaitedAllItsLifeForNewsIsProposedAgain`. A slot that stays `overdue` still bars it, since that may hold an operator's shed.

**The first of those two ways is closed.** A restarted voter marks nothing until it has heard [its referees](../referees.md). `TestNoSavedSlotIsMarkedUnusedBesideALiarAndARestoredVoter` shows it.

**Version 5.** A gateway [keeps a hold](../switching.md) for each operator's shed that has reached it, and a breaker that an operator's shed opened has one. What is left needs a hidden operator's shed of a breaker that gateways had opened already.
`qmesh_gateway_output` shows each hold, but nothing yet tells the operator that one is missing.

**A model-made second reading** found this to be no hard limit, since a wait ends it: a close could go by `empty` alone, at the price of the first bug.
A cheaper rule would read the marked slots again once the restore's own tally has come. An actuator now keeps a mark until its own clock goes back, which need not happen when the voters' do. Neither rule was run.

The actuator also forgets its marks with each new order, so a close goes only by one that was read after its own tally came: a case of `TestNoOldOrderPassesForANewOne`. Slots that had passed out of force were not read again.

**The second way is closed at the reader.** The actuator's state now keeps each slot that it knows only by a mark. `Current` reads those again, however old, and uses a mark for 5 s at most after its last listing.
A quorum's word that is newer than a tally meets a holder of it. A fixed life for each mark was rejected: with a voter down a listing takes 1.5 s, so a long blackout would never be read to its end.
Tests: the case "…once it has passed out of force" of `TestNoOldOrderPassesForANewOne`, and `TestSlotThatWasMarkedUnderClocksThatWereAheadIsMarkedNoMoreOnceItHasATally`.

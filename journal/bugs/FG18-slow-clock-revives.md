# FG18: a clock that was set back, dead or slow revived an order

State: limit

Known issue (Switching): A blackout of a gateway's host and over two thirds of the voters ends the orders in force. Gateways propose their sheds again.

- **Found by** a model-run test with wrong clocks.
- **How it showed.** A breaker was closed 12 s after its order's expiry, and after another authority's newer open.
- **Cause.** Only the wall clock ended an order, and one that was dated ahead was kept from the ledger.
- **Fix.** `internal/format/force` gives an order a second end, by elapsed time, which is stored once it has passed. The host's clock can end an order too, and never begin one. An order that is dated ahead supersedes at once, and pages while it waits.
- **Test.** `TestClocksThatAreSetBackReviveNoOrder`, `TestSlowClockObeysNoOrderThatOneDatedAheadHasOvertaken`, `TestOrderFromClocksThatRanAheadOutranksNoTrueOne`, `TestNoOldOrderPassesForANewOne`.
- **Cost.** While a host's clock is ahead by more than an order's validity, its gateway pages and does not obey.
- **Tried and dropped.** Fixing the elapsed end by this machine's clock alone: a jump ahead at the first sight then ended the order for good.
- **What is left.** The program was down while the order expired, its clock and its host's are both slow, and the host hears no neighbour with a better one. The order then comes as if it were in force.
  Its expected failure became `TestOrderFromBeforeABootComesOnlyOnTheWordOfAVoterThatHasNotBooted`.
- **Why that has no fix.** Elapsed time is not counted while a machine is off. An hour's outage with clocks that stood still gives the same files, clocks and answers as a quick reboot with true clocks,
  after which an order in force must be carried out. To wait for a neighbour's clock would lose the sheds of a host that is cut off, and would not help where the neighbours are as slow.

**Version 5** fails closed. The host says for how long its clock has run: since its boot, or that of a voter whose clock agrees, which it asks only when such an order waits. An older order is not in force, and is `missed`. Gateways propose again at once.
So a blackout of all voters costs the orders in force. One lying voter can vouch for a clock that stood still, which needs that blackout too.
Tests: `TestHostThatHasBootedKnowsAnOldOrdersAgeOnlyFromAVoterThatHasNot`, `TestOrderFromBeforeABootComesOnlyOnTheWordOfAVoterThatHasNotBooted`, `TestShedFromBeforeABootWaitsForItsAgeAndIsAskedForAgain`.


**Version 6** takes the word of a third of the order's voting hosts, and gives agents one figure for each authority. `TestOneLiarVouchesForNoClockThatStoodStill` failed before.
The cost: after a boot, an earlier order also waits while over two thirds of them have booted or are out of reach.
`TestOrderInForceComesAfterABriefBlackoutOfAll` is expected to fail, for the two runs above.

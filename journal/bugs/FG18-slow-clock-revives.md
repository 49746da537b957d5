# FG18: a clock that was set back, dead or slow revived an order

State: partly fixed

Known issue (Switching): A blackout of all voters ends the orders in force, and if their clocks stood still in it, one lying voter can make an expired order run.

- **Found by** a model-run test with wrong clocks.
- **How it showed.** A breaker was closed 12 s after its order's expiry, and after another authority's newer open.
- **Cause.** Only the wall clock ended an order, and one that was dated ahead was kept from the ledger.
- **Fix.** `internal/force` gives an order a second end, by elapsed time, which is stored once it has passed. The host's clock can end an order too, and never begin one. An order that is dated ahead supersedes at once, and pages while it waits.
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

The liar is no limit: a host could demand the word of over a third of the order's voters. It gives its agents one figure for all authorities, so that needs a change to the API, and was not tried.
`TestOneLiarVouchesForNoClockThatStoodStill` is expected to fail. Its control is `TestHonestVotersVouchForNoClockThatStoodStill`.

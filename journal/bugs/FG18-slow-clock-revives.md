# FG18: a clock that was set back, dead or slow revived an order

State: fixed

- **Found by** a model-run test with wrong clocks.
- **How it showed.** A breaker was closed 12 s after its order's expiry, and after another authority's newer open.
- **Cause.** Only the wall clock ended an order, and one that was dated ahead was kept from the ledger.
- **Fix.** `internal/force` gives an order a second end, by elapsed time, which is stored once it has passed. The host's clock can end an order too, and never begin one. An order that is dated ahead supersedes at once, and pages while it waits.
- **Test.** `TestClockThatIsSetBackRevivesNoOrder`, `TestSlowClockObeysNoOrderThatOneDatedAheadHasOvertaken`, `TestOrderFromClocksThatRanAheadOutranksNoTrueOne`, `TestNoOldOrderPassesForANewOne`.
- **Cost.** While a host's clock is ahead by more than an order's validity, its gateway pages and does not obey.
- **Tried and dropped.** Fixing the elapsed end by this machine's clock alone: a jump ahead at the first sight then ended the order for good.

# FG1: an order that came after a newer one was dropped, and gateways closed what an operator had shed

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** An operator's 60 MW reached the gateway after a proposal's 30, through a cut, a restart or a second authority. Its breaker got no command and no alarm, and a later proposal restored the rest.
- **Cause.** Each order changed the ledger as it arrived, and superseded ones waited in memory for the one that stood.
- **Fix.** The ledger holds a set of orders, sorted by date. `plan.go` folds that set from the start whenever it changes, so arrival and restarts cannot matter. How far an output has got is stored with the order, and not in place of the last one. The actuator gives the gateway every verified order at once (`Config.Seen`).
- **Test.** `TestOnlyAnOperatorRestoresAnOperatorsShedHoweverLateThatIsLearned`, `TestOperatorsSmallerAmountEndsATripThatHasNotLeft`.
- **Cost.** `events.json` has a new layout, which earlier releases refuse. It keeps the newest order of each kind and 16 more for each question.
- **Tried and dropped.** One progress record for each output: a late order then moved it backwards, which could repeat a command.

`TestBreakerIsClosedOnlyIfAShedOpenedItAndMissesNoOrderInSilence` draws orders and faults for the whole rule, and judges by what the breaker gets. The last release fails 5 of its first 12 seeds, even without the steps of the clock. 1,500 seeds pass now.

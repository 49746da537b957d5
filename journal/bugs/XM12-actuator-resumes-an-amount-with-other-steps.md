# XM12: actuator resumes an amount with other steps

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** An amount with the steps 0, 50, 100 is unfinished. The program is restarted with `Config.Steps` 0, 5, 10.
- **How it shows.** It is handed the amount 50.
- **What is right.** No order.
- **Cause.** `Open` (client/actuator/actuator.go) queues each `Begun` record without `a.subject`. It also ignores the `ours` of `Config.Subject`.
- **Fix.** `Open` judges each begun record as it would a new outcome. One that is no order any more goes to `Config.Lapsed`, since the equipment may be half way.
- **Tests.** `TestUnfinishedAmountLapsesOnceTheProgramHasOtherSteps`.

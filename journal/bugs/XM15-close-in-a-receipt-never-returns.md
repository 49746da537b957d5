# XM15: close in a receipt never returns

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A sender calls `Close` in `OnReceipt`, at its last final receipt.
- **How it shows.** It never returns.
- **What is right.** It returns.
- **Cause.** `Mail.Close` waits for the goroutine that is calling `OnReceipt`.
- **Fix.** `Close` waits for `OnReceipt` only as long as it would for the host, about 2 s. No further call begins after that.
- **Tests.** `TestMailCanBeClosedInAReceipt`.

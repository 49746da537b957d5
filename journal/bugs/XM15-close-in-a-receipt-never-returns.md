# XM15: close in a receipt never returns

State: open

Known issue (Sending messages): Close in a receipt never returns.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A sender calls `Close` in `OnReceipt`, at its last final receipt.
- **How it shows.** It never returns.
- **What is right.** It returns.
- **Cause, by reading.** `Mail.Close` waits for the goroutine that is calling `OnReceipt`.
- **Tests.** None yet.

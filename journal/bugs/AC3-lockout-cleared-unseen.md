# AC3: a lockout that was cleared while its broker was down let a restore close

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** It read 1 when the broker died, and 0 when that came back.
- **Cause.** The last 1 was older than the order.
- **Fix.** A 1 stands through a gap, until a 0 is read.
- **Cost.** None.
- **Tests.** `TestLockoutThatWasSetWhenItsLineDiedBarsTheClose`. The case `lockout-cleared-while-the-broker-is-down-closes` passes.

# QB8: clearing a lockout let a late restore close the breaker

State: fixed

- **Found by** a model-run test of the gateway, on real hosts.
- **How it showed.** The host was paused while a restore was saved under a lockout. That was cleared before the order arrived.
- **Cause.** The lockout counted from when the order came.
- **Fix.** It counts from the order's opening.
- **Test.** `TestLockoutBarsARestoreForGoodAndOneThatCannotBeReadDelaysIt`.
- **Cost.** If a gateway's clock is ahead, an order that is given within that time of clearing a lockout is held back.

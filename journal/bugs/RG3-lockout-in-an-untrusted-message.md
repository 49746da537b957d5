# RG3: a lockout that only a retained or wrongly dated message had set was forgotten once it was cleared

State: fixed

Found by reading, in a model-run test of the gateway.

**How it showed.** In a test of the point. An order that had waited meanwhile would have closed.

**Cause.** Only readings that count were remembered.

**Fix.** Every valid value other than 0 is remembered.

**Test.** `TestLockoutThatOnlyAnUntrustedMessageHasSetIsRemembered`.

**Cost.** A stale retained 1 that comes with a new connection bars the orders that are waiting then.

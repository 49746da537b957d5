# ZF21: a stuck flag or a damaged frame had the whole RTU read again

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** On the real programs with mock devices, a stuck flag or a damaged frame had the whole RTU read again.
- **Cause.** Any error or overflow led to a read of all classes, which held the line for seconds.
- **Fix.** That read is gone, since every poll reads present values anyway.
- **Cost.** An RTU that ignores ranges in silence is read after three timeouts.
- **Tests.** `TestAFlagThatSticksIsNewsOnceAndCostsNoFurtherRequest`. It fails without the fix.

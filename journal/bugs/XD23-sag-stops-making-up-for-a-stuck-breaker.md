# XD23: a sag stopped the order from making up for a stuck breaker

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** In a sag, order 12 MW with a limit of 12.5. One breaker is stuck.
- **How it showed.** 6 MW are off after a minute, and `shed` has not ended.
- **Cause.** The stuck breaker filled the limit, and voters held its withdrawal as a close.
- **Fix.** A step may say that it only withdraws trips. It then closes nothing, and passes in a sag.
- **Tests.** `TestStuckBreakerIsMadeUpForInASagThoughItFillsTheLimit`.

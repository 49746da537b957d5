# UB6: a standby paged for the pulse of a sag that deepened, and could repeat it

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** Gateways ordered 30 and then 60, and the writer sent the first stage's pulse once. The standby called it `missed`. If it learned of the 60 first, it sent the pulse again after a takeover.

**Cause.** Since the fix of [TB4](TB4-standby-lowers-an-amount.md) it went by the date of the order that was sent. A later proposal that only repeats that one seemed unsent.

**Fix.** Word of a command counts for each proposal that repeats its order, by the rule that the mark of an answer already had.

**Test.** `TestUndeclaredPulseIsSentAtMostOnceInAnEvent`.

**Cost.** None.

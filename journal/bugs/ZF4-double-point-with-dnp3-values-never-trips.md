# ZF4: a double point with DNP3's own values never tripped

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** A contact `double 0` was declared with 1 for open and 2 for closed. The driver reads closed as 1, so the breaker passed for open. No trip left, and nothing paged.
- **Cause.** Any two numbers were taken for a contact's values.
- **Fix.** `check` refuses any value but 0 and 1 for a point with two states, and says what a double point reads.
- **Cost.** None. A gateway still starts with such a file, and logs the flaw, so that its other breakers shed.
- **Tests.** `TestCheckNamesWiringThatCannotWork`. It also demands that a garbled address fails only `check`: the first form of that rule stopped the whole gateway.

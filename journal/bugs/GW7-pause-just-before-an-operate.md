# GW7: a gateway that is frozen just before an operate still sends it

State: limit

Known issue (Switching): A gateway that freezes in the instant after its last check of a close can still send it when it wakes.

Found by the [model-run outside check](../outside-check-5.md#on-the-release), in one of three runs of the case that aims at this moment.

- **How it showed.** The gateway was stopped as its RTU took the select of a close. A crew set the lockout. The gateway went on 4 s later, and the breaker closed. That RTU kept a select for 5 s.
- **Cause.** Mainly that of [ZS2](ZS2-operate-follows-a-lockout.md): the operate was not checked at all. Once it was, the check could still wait for the gateway's lock after it had looked at the lockout, and its answer was trusted however old.
- **Fix.** A check that took over 0.5 s, by either clock, is made again. After three such the command is not sent, and the gateway tries anew. That holds for all three protocols.
- **What is left.** A freeze between the end of the check and the write. No fix is possible in the gateway: a process that is frozen just before the system call has run the same instructions, on the same inputs, as one that is not.
  The RTU can end that gap, by a short select timeout, or by a lockout that blocks the close there.
- **Tests.** `TestCheckFromBeforeAFreezeLetsNoCommandLeave`, `TestCommandLeavesThoughItsFirstCheckWasSlow`.
  `TestLockoutStopsACloseThatFrozeAfterItsLastCheck` is expected to fail.

# GW7: a gateway that is frozen just before an operate still sends it

State: partly fixed

Known issue (Switching): A gateway that freezes in the instant after its last check of a close can still send it when it wakes, until the order expires.

Found by the [model-run outside check](../outside-check-5.md#on-the-release), in one of three runs of the case that aims at this moment.

- **How it shows.** The gateway was stopped as its RTU took the select of a close. A crew set the lockout. The gateway went on 4 s later, and the breaker closed. That RTU kept a select for 5 s.
- **Cause, by reading.** `master.Session.Operate` asks whether the order still stands, and then writes. A pause between those two is not seen.
- **What would help.** No check in the process can end that gap, though it could be narrowed. The RTU can end it, by a short select timeout, or by a lockout that blocks the close there.
- **Tests.** None.

The main cause was that of [ZS2](ZS2-operate-follows-a-lockout.md): the operate was not checked at all. It is, and its write has a deadline. A freeze between the check and the setting of that deadline is not covered.

# VB3: a standby that started within 5 s of a lower amount kept the higher one, and held back the next shed

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** As [VB1](VB1-restarted-standby-forgets-a-lower-amount.md), but the standby was down for the second in which the writer sent the 10. The fix of [UB4](UB4-standby-lowers-the-second-time.md) caused it.

**Cause.** A standby went only by the marks made since its start, and an order from the 5 s before that counted as perhaps sent.

**Fix.** That of VB1. Without the machine's memory it is what is left of [VB2](VB2-standby-misses-a-restore.md).

**Test.** Its test went with the marks that gateways shared (now `TestStandbyGoesByTheReadBackAndNotByWhatWasOrdered`).

**Cost.** None.

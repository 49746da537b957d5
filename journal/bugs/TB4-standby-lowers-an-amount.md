# TB4: a standby sent an old order that lowers an amount, as if it were a shed

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** On a topic with no read-back, 60 stood and the writer hung. An operator ordered 30, and the writer was killed. The standby published 30, even after a newer 60. The fix of [SB4](SB4-standby-drops-a-hung-writers-shed.md) caused it.

**Cause.** A standby takes each command as sent. Its last value was then 30 already, so the order seemed to lower nothing.

**Fix.** It compares the order with the last value that the writer has sent: see [UB4](UB4-standby-lowers-the-second-time.md). One that lowers is not sent after the takeover, and is `missed`.

**Test.** `TestStandbyLowersNoAmountThatItsWriterLeftUnsent`.

**Cost.** None.

**Found with it.** A standby never sent a shed that was opened within 5 s of its writer's last command, and paged. It allowed that long for an order that is dated ahead.
Where the machine's memory shows which order the writer has sent, it now goes by that. Its test went with the marks and the learning of pulses.

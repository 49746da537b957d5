# UB4: a standby lowered an amount after a newer order, if the lower one was given twice

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** On a topic with no read-back, 60 stood and the writer hung. An operator ordered 30 twice, and then 60, of which the standby's host did not hear. The writer was killed, and the standby published 30.

**Cause.** A standby took each command for the output's last value. The fix of [TB4](TB4-standby-lowers-an-amount.md) corrected that for one order only.

**Fix.** That correction is gone. A standby keeps apart the commands of which it has no word from the writer, and takes the output to have the most that may stand. At a takeover it drops those that never left.

**Test.** Its test went with the marks that gateways shared. `TestStandbyLowersNoAmountThatItsWriterLeftUnsent` has this behaviour.

**Cost.** None.

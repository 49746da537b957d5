# VB4: after a takeover, a gateway paged for a command that its writer had sent

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** The writer sent a shed to an output with no read-back, and was stopped. The standby's alarm turned from `unconfirmed` to `missed`.

**Cause.** A standby knew only that the command was about to leave. It left the page for a failure to the writer, and paged itself once that had ended.

**Fix.** The mark of [VB1](VB1-restarted-standby-forgets-a-lower-amount.md) tells it that the command was accepted, and it records that as the writer does. Without the mark the command may have failed, so it still pages.

**Test.** Its test went with the marks that gateways shared. `TestOnlyAStandbyOnTheSameMachineTakesOverTheClosing` has the takeover of today.

**Cost.** None.

# XM3: acknowledged message expires early after a pause

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host is paused for 45 s while a message waits for it. Afterwards its agent answers, with 60 s to live, and that is acknowledged. The receiver's host gets a clean restart.
- **How it shows.** A gap, 35 s before the expiry.
- **What is right.** The message.
- **Cause.** The pause leaves the channel's clock bound early by its own length. `receiveRun` (mailbox/peer.go) stores that early deadline, and the run is acknowledged. The doubt (`inRun.sent`, which mended FM7) is only in memory, and ends with the channel: `lapsed` in lapse.go. The true deadline comes again, but `hearAgain` (blank.go) never lengthens one.
- **Fix.** A run is written, and so acknowledged, only once the two bounds on its deadline are within a second of each other. Until then the channel asks for a fresh echo (`Channel.SettleClock`). Two echoes that leave them wider show a slow path, and no pause. The later bound outlives the channel, so no copy that was dated by a loose one shortens a deadline.
- **Cost.** One or two more round trips before `acknowledged`, after a pause.
- **Tests.** `TestMessageThatIsAcknowledgedAfterAPauseKeepsItsExpiry`.
- **Without the fix,** 1 of the 20 seeds of `TestAcknowledgedMessagesOutlastDrawnRestartsAndPauses` fails.

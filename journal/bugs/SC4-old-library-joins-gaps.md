# SC4: messages that version 3's library confirms after a restart of its host end `undeliverable`

State: limit

Known issue (Sending messages): A message that version 3's library confirms after its host's restart ends `undeliverable`.

**In version 5.** The receipt is true, and the manual now words it as "not known to be consumed". `TestAfterARestartOnlyMessagesWithinAJoinedGapAreNotKnownToBeConsumed` pins the bound. The rest of this page tells of version 4.

Found by a model-run test of messages, on real hosts. Version 3 has it too. It is what is left of KW7, in [FM4](FM4-confirmed-messages-undeliverable.md), for a program that has not been rebuilt.

**How it shows.** Every other one of 40 waiting messages expires, and the receiver's host restarts. The old `qmesh listen` confirms the other 20, and 12 end `undeliverable`, with "may have arrived".

**Cause.** That library joins all but 8 gaps. A host doubts a joined gap only for messages that it knows to have come for the first time, and after a start it knows that of none.

**Why no fix is possible.** The old library connects with what it has confirmed, and silently drops a delivery whose number it has already passed on.
Take a second history, in which the host has given it a gap for message 2, which is not yet confirmed, and then comes back on an older disk that still holds the message.
The library connects with the same cursor, is handed the same messages, drops number 2, and confirms the same joined gap. `consumed` would be false there. This was read from its source, and not run.

**Test.** Its expected failure became `TestAfterARestartOnlyMessagesWithinAJoinedGapAreNotKnownToBeConsumed`. Rebuilding the program ends it.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.

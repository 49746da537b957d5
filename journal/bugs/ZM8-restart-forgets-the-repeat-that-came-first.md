# ZM8: a restart of the receiver's host made a gap of an acknowledged repeat

State: fixed

Found by the simulator, in seed 33015684. It was not tried on real hosts.

- **How it showed.** A host took a message on a new disk, and restarted before a neighbour had named its earlier lives. Its agent sent the message again, and it was `acknowledged`. Both hosts restarted, and the receiver got a gap.
- **Cause.** Only the repeat put the message in order. The fix of [K22](K22-restart-forgets-a-repeat.md) stores a repeat's life if the message is in doubt. This one first came with its repeat, so it never was, and that life stayed in memory.
- **Fix.** A run is written with all the lives that it has by then (`mailbox/retaken.go`). Nothing new is sent.
- **Test.** `TestMessageThatFirstComesAsARepeatOutlastsARestartOnceAcknowledged` failed before.
- **Cost.** A small row for each run that first comes as a repeat, in a table that version 7 has.

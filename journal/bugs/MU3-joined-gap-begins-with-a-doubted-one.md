# MU3: consumed messages were called undeliverable after a restart of their receiver's host

State: fixed

Found by schedule 50396, one of 3,500. It fails at 8671e1ed too.

- **How it showed.** Twelve messages expired while a host was down, each between two that did not. Four of those others were then consumed, and their sender was told `undeliverable`.
- **Cause.** The receiver kept eight gaps in its cursor, and so joined the first five. A host looks through a joined gap if that begins with one of its own. This one began with a message that had left before the crash. The host does not count such a gap as its own, since an earlier start may have handed the message over.
- **Fix.** It counts as the host's own as far as the cursor confirms it.
- **Test.** `TestJoinedGapThatBeginsWithADoubtedOneSaysNothingAgainstNewMessages`. The host must be back within half a second of that message's expiry. Our first version of the test missed that, and passed without the fix.

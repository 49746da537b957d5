# QB11: the Go library's recipe for "exactly once" lost a message

State: limit

Known issue (Sending messages): A receiver loses a message if it confirms it, and dies before storing its effect. Store first.

**In version 5.** The receipt is true: the program did confirm. The manual says to store the effects first. The rest of this page tells of version 4.

**Found by** a model-run test of the client library, on real processes. f74d572 has it too.

**How it showed.** A receiver confirmed a message, and was killed while it stored the cursor with the message's effect. The message never came again, and its sender was told `consumed`.

**Cause.** `Cursor` covers only what is confirmed, and a confirm goes to the host at once. So the cursor that was to be stored could be had only by giving the message up.

**Fix.** `CursorAfter` returns that cursor and confirms nothing. The recipe is now to store it, and then confirm.

**Test.** `TestReceiverThatStoresItsCursorBeforeItConfirmsLosesAndRepeatsNothing`. The first script passes once its program follows the new recipe.

**Cost.** None, but a program that follows the old recipe must be changed by two lines to be safe.

**What is left.** A program that follows the old recipe still loses the message. Its test went with its promise, since that recipe is now a stated limit.

**Why no fix is possible.** Take a program that stores the effect, confirms and dies, and one that confirms and dies before it stores. Neither has stored a cursor, and the host gets the same calls from both, before and after.
The first is promised that a confirmed message never comes again, and the second needs it to.

**Not built.** Holding confirms back until the next `Receive`, which would mend such a program unchanged. At its first confirm it looks like one that never asks for a cursor, and whose sender is waiting for `consumed`.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.

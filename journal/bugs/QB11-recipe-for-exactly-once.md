# QB11: the Go library's recipe for "exactly once" lost a message

State: fixed

**Found by** a model-run test of the client library, on real processes. f74d572 has it too.

**How it showed.** A receiver confirmed a message, and was killed while it stored the cursor with the message's effect. The message never came again, and its sender was told `consumed`.

**Cause.** `Cursor` covers only what is confirmed, and a confirm goes to the host at once. So the cursor that was to be stored could be had only by giving the message up.

**Fix.** `CursorAfter` returns that cursor and confirms nothing. The recipe is now to store it, and then confirm.

**Test.** `TestReceiverThatStoresItsCursorBeforeItConfirmsLosesAndRepeatsNothing`. The first script passes once its program follows the new recipe.

**Cost.** None, but a program that follows the old recipe must be changed by two lines to be safe.

**Not built.** Holding confirms back until the next `Receive`, which would mend such a program unchanged. At its first confirm it looks like one that never asks for a cursor, and whose sender is waiting for `consumed`.

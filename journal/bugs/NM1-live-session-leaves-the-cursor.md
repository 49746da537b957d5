# NM1: a receiver was told to forget a session that was in use

State: fixed

**Found by** the simulator, in seed 3510164 of 5eb7f428.

**How it showed.** A stalled receiver was moved. One update gave it messages of a session and told it to forget that session, so its confirm left them out. A confirmed message then ended `undeliverable`.
With the session gone from the cursor, the loss of its host's disk could also have repeated a message.

**Causes.** A host lists a session only once it has something to deliver, and took every unlisted one in a cursor for finished. And an update that was turned down kept its list of sessions to forget.

**Fix.** A session in a cursor is listed unless its time is over. The list is judged again at each offer.

**Tests.** `TestCursorKeepsALiveSessionThatItsHostHasDeliveredNothingOf` and `TestUpdateThatWasTurnedDownForgetsNoSessionThatHasGoneOn`.

**Cost.** None.

**Wrong guess.** We first blamed [FM4](FM4-confirmed-messages-undeliverable.md)'s rule for joining gaps.

# MV3: a message that had lost its place came behind a later one

State: fixed

Found by the same schedules as [MV2](MV2-gap-vouches-for-an-old-message.md), and older than the fix that they tested. It was not tried on real hosts.

- **How it showed.** Damage took the places of an inbox, and the sender's host lost its disk twice. Its agent repeated "open" and sent "close". The receiver got "close", then "open".
- **Cause.** "open" could not be handed over in its guessed place, and was asked for again. It then went to the end of the queue, since the same channel had brought what stood there.
- **Fix.** A run goes last only when its channel first brings it: `mayGoLast`. "open" is now a gap.

**Test.** `TestMessageThatHasLostItsPlaceAndIsAskedForAgainFollowsNoLaterOne`.

# FM7: fresh messages were dropped as expired

State: fixed

**Found by** model-run tests of messages and of the clients' record, on real processes.

**How it showed.** After a start, a pause of 40 s or a stall of 3 s on the way back, a message with time to spare became a gap at once.

**Cause.** A host knows the sender's clock only by a bound, taken from an echo. That bound is safe against lateness, but a slow echo makes it early by as much. The inbox took it for the truth, once, on arrival.

**Fix.** The channel also keeps the bound on the other side. A run that has expired only by the first is missing, and is asked for again: that exchange brings a fresh echo. A held run's deadline is read again before it ends (`mailbox/lapse.go`).

**Tests.** `TestFirstShortMessageOfAChannelIsNotGivenUp` and `TestAnswerAfterAPauseIsNotGivenUp`.

**Cost.** Such a run travels twice.

**Not built.** Asking for echoes until one is quick. On a path that is always slow, every first message would wait for several round trips.

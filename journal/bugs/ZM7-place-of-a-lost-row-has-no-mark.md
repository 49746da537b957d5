# ZM7: a message in the place of a lost row passed an earlier one, with no gap or mark

State: fixed

Found by the simulator, in seed 33002154. It was not tried on real hosts.

- **How it showed.** A sender's host lost its disk and went on with a session. Damage at the receiver's host took that session's row. A backup of the sender's host then brought the session's first message, which came ahead of an earlier one of another session, without `after_start`.
- **Cause.** The numbers below a stream's first entry wait as missing if its row is lost. Their place is a guess, and they have no life. A message that fills them takes on both. So it moved no head, and only a new head set the mark.
- **Fix.** That blank is marked, as the other guessed places are, and passes the mark on to what fills it (`mailbox/restore.go`). Nothing new is sent.
- **Test.** `TestMessageInThePlaceOfALostStreamsRowIsMarked` failed before.

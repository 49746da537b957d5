# ZM3: a skip ended an acknowledged message

State: fixed

Found by the simulator, in 1 of 30,000 schedules (seed 61028453 at 8408ae33).

**Cause.** A sender's host with a new disk only guesses the deadline of messages that its agent skips, and says so. It took any deadline but 0 for a guess.
A restart in the millisecond of its last message's expiry made the guess 0. The receiver's host believed that, and let its own good copy expire.

**Fix.** A flag says which deadlines are guesses.

**Tests.** `TestSkipCutsNoAcknowledgedMessageShortWhateverTheClockReads`.

**Cost.** None.

# ZM4: a repeated message became a gap, after damage and a lost disk

State: fixed

Found by the simulator, in 1 of 30,000 schedules (seed 61026247 at 8408ae33).

**Cause.** The inbox lost a message and got it again, and kept the time at which its wait for that was to end. When the reader came, the message's life had no place in the order, so the host asked its sender's.
The old time had passed, and it gave up before the answer.

**Fix.** The first such question in a channel begins a new wait.

**Tests.** `TestMessageThatWasOnceMissingIsStillAskedForWhenItsTurnComes`.

**Cost.** That pair's later messages can wait once more.

# XM19: a late repeat took an acknowledged message behind a later one

State: fixed

Found by the simulator, in 1 of 10,000 schedules. It was not tried on real hosts.

- **How it showed.** "open" was acknowledged, behind a message from a backup. The sender's host lost its disk. Its agent sent "close", and only then repeated the other two. The receiver got "close", and then "open".
- **Cause.** The backup's message had to give way to "close". `giveWay` (mailbox/order.go) let "close" pass "open" as well, since the repeat of "open" was later.
- **Fix.** A stored run whose first copy is in order is judged by that copy alone.
- **Cost.** The backup's message can then become a gap. Its agent broke the rule to repeat before anything new.
- **Tests.** `TestLateRepeatTakesNoAcknowledgedMessageBehindALaterOne`.

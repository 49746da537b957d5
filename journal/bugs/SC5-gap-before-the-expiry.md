# SC5: where answers take over 2 s, a gap comes up to 1.4 s before its message's expiry

State: limit

Known issue (Sending messages): Where a round trip takes over 2 s, a message is given up over 1 s early.

Found by a model-run test of messages, on real hosts. Version 3 is early by up to 2.1 s. Both ends are told.

**How it shows.** Packets from the receiver's host take 2.2 s, and those to it none. Of 60 messages with 1 to 30 s to live, one to four become gaps over 1 s early.

**Cause.** The receiver's host sees only the round trip. A message with 2 s to live may have spent all of that on its way, so it is not handed over, and is asked for again.
A later message waits behind it for half of the time that it has left, and then the first becomes a gap (`limitWait`).

**Why it stays.** The same packets arrive at the same times if the delay is on the other leg, and delivering is then late. So the message is lost either way, and only the time of its gap is in question.
A gap must come ahead of later messages. So if one of those must be handed over more than 1 s before the first may expire, either the gap is early or that one is lost too.

**Tried.** Two rules, each on the test's messages, and on 60 that have 2.1 and 2.7 s to live in turn. Neither was kept: the first loses messages to put off a gap, and the second cures nothing.

| Rule | The test's: early gaps, delivered | The others: early gaps, delivered |
| --- | --- | --- |
| As it is | 4, 23 | 9, 3 |
| No gap until 0.9 s before the latest that the expiry can be | 0, 23 | 0, **0** |
| A later message waits until it has 0.3 s left | 3, 23 | 9, 3 |

**Tried in version 5.** The manual lets a message be 1 s late. We spent half of that wherever the bounds on the sender's clock are over 2 s apart ([the patch](../patches/benefit-of-doubt.patch)).
The test then passes, at its 2.2 s. But answers of 2.3 s give 6 early gaps, and most delays up to 4 s give 2 to 8. That moves the edge by 0.3 s, for messages that a relay can then have delivered after their expiry, so it was not kept.

**Test.** `TestNoGapComesEarlyThoughAnswersAreSlow` is an expected failure, and `TestNoGapComesEarlyThoughAnswersTakeASecond` its control.

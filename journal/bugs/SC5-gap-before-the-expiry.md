# SC5: where answers take over 2 s, a gap comes up to 1.4 s before its message's expiry

State: open

Found by a model-run test of messages, on real hosts. Version 3 is early by up to 2.1 s. Both ends are told.

**How it shows.** Packets from the receiver's host take 2.2 s, and those to it none. Of 60 messages with 1 to 30 s to live, one to four become gaps over 1 s early.

**Cause.** The receiver's host sees only the round trip. A message with 2 s to live may have spent all of that on its way, so it is not handed over, and is asked for again.
A later message waits behind it for half of the time that it has left, and then the first becomes a gap (`limitWait`).

**Why it stays.** The same packets arrive at the same times if the delay is on the other leg, and delivering is then late. So the message is lost either way, and only the time of its gap is in question.
Putting that off until the expiry is certain holds back later messages that are alive, until some of them expire too. We did not try it.

**Test.** `TestNoGapComesEarlyThoughAnswersAreSlow` is an expected failure.

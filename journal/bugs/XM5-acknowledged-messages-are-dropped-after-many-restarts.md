# XM5: acknowledged messages are dropped after many restarts

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** One message is acknowledged in each of 20 starts of the sender's host. A Go receiver takes all, and stores `CursorAfter` for 17. Its machine crashes before it confirms.
- **How it shows.** Three gaps, though the sender's host runs, and both hosts hold the messages.
- **What is right.** Orders 18 to 20.
- **Cause.** `mark.LifeShown` gives a delivery that is 16 lives ahead of the confirms the tag 0. After the restart the cursor makes that the head, and `follows` (order.go) knows no earlier start's life to be later than tag 0.
- **Fix.** Only a receiver that shows a ticket and does not name what it holds still gets the tag 0. If a cursor has that tag, the host takes the true one from the message that it points at (`inStream.named`).
- **Tests.** `TestCursorManyLivesAheadOfItsConfirmsGetsTheRest`.

# K23: a lost message was never traced

State: open

Known issue (Sending messages): A message may fail to arrive. This is rare, has been seen only in simulation, and has no known cause.

Found by a model-run review of version 5's manual, journal and tests.

Its seed was drawn anew before anybody traced it, so no test can show it. [K22](K22-restart-forgets-a-repeat.md) and [PS3](PS3-message-sent-again-gets-a-gap.md) fail the same check. After the fix of K22, seeds 1 to 10,000 broke no promise.

A later search did not bring it back either. 8,000 schedules from seed 57000001 broke no promise. Of 14,000 `mishaps` alone, with more moves and lost disks than usual, two did: [MV1](MV1-repeat-from-before-a-move-overtakes.md), and a false receipt under [TA2](TA2-receiver-moves-and-a-disk-is-lost.md). Both are fixed, and in neither did a message fail to arrive.

[MU1](MU1-gap-is-written-before-an-undated-message.md) failed the same check, and is fixed. It may have been this bug, but nothing can show that.

So did [ZM8](ZM8-restart-forgets-the-repeat-that-came-first.md), which is fixed too.

**Schedule 77023638** fails that check too, and is not traced. `TestScheduleWhoseMessageNeverArrivesKeepsEveryPromise` is expected to fail.

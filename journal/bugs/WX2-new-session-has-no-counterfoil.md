# WX2: a new session's message was acknowledged with no counterfoil

State: fixed

Found by a model-run test of the fix of [WA2](WA2-both-disks-take-a-message.md), on real hosts. It is older than that fix.

- **How it showed.** Sessions of the Go library each sent one message, 100 ms apart. Two disks were lost 15 s apart, and 12 messages left 8 gaps.
- **Cause.** Word of a save brought counterfoils also for sessions of which nothing had left. The receiver's host did not know those, and dropped them. None was sent again.
- **Fix.** Such a session is left out. And no counterfoil counts as sent if it left before the session's first run since a rewind. On real hosts 12 left 12 gaps.
- **Test.** `TestSessionThatBeginsBehindWordOfASaveLeavesAGap` had 2 gaps of 3.
- **Cost.** That counterfoil travels with the first run or the next such word. After a rewind one may be signed twice.

# MU2: a repeated message waits behind the gaps of many sessions

State: fixed

Found by schedule 41006986, which also fails without [MU1](MU1-gap-is-written-before-an-undated-message.md)'s fix.

A host with some 35 sessions to one receiver lost its disk, and its agent sent their messages again. The receiver was then given a gap for each session in turn, one a second.
The 28th message was acknowledged, and had not arrived when the check ended 20 s later. We did not see whether it came afterwards, nor why those that were sent again became gaps. Only that seed shows it.

**Cause.** A repeat that would strand another message is found too late only as its turn comes. Each then got a second of its own to be asked for again.

**Fix.** Those that were waiting already share one second (`putOff` in `mailbox/blank.go`). The first question asks for all of the pair's runs, so the others have been heard by then.
`TestWaitsForTheRepeatsOfManySessionsDoNotAddUp` failed before. With the fix put into the build of that time, the seed passes: its 30 gaps come within a second, and the later messages follow. It costs nothing.

The gaps themselves stay. In that seed the sender's host lost 13 disks, and its agent sent new messages before its repeats: see [PS3](PS3-message-sent-again-gets-a-gap.md).

# MU2: a repeated message waits behind the gaps of many sessions

State: open

Known issue (Sending messages): After its sender's disk is lost, a message can wait a second for each earlier session.

Found by schedule 41006986, which also fails without [MU1](MU1-gap-is-written-before-an-undated-message.md)'s fix.

A host with some 35 sessions to one receiver lost its disk, and its agent sent their messages again. The receiver was then given a gap for each session in turn, one a second.
The 28th message was acknowledged, and had not arrived when the check ended 20 s later. We did not see whether it came afterwards, nor why those that were sent again became gaps. Only that seed shows it.

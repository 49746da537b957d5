# KW6: wrong clocks at a restart made a message late, or ended it early

State: partly fixed

Known issue (Sending messages): After a reboot among wrong clocks, a message comes late marked `may_be_late`, or ends early if no other host that is in reach can date it. Put a time in each command.

**The fix of early ends at the receiver's host.** It asked the sender's host only if the clocks were evenly split. So one clock that was under a minute fast made a gap of an `acknowledged` message whose sender's host knew better.
It now asks whenever its own clock or half of all would let the message live. A sender's host that has not rebooted gives the deadline outright, where it could only shorten it.
`TestNoDisputedClockAtTheReceiversRebootEndsAMessageEarly` failed in its three forms before. Such a message travels twice, and its gap waits for its sender's host. If that has lost it, its agent gets a second to repeat it, or 10 s at an even split.

**Taken back.** It also asked if no neighbour had been heard. With every clock right, an expired message then held up live ones for as long as its sender's host was down: seeds 27 and 75 of `TestAcknowledgedMessagesOutlastDrawnRestartsAndPauses`. That takes only ordinary faults, so it was the worse bug.
`TestFastClockOfAReceiverThatHearsNoOtherEndsNoMessageEarly` is the expected failure. Untried: to give such a message up as soon as neighbours bear the clock out.

**What is left.** A message ends early if its receiver's host has a fast clock and hears no neighbour, if it is only `queued` and its own host reboots, if both hosts reboot or the sender's loses its disk, or if the receiver's and most of its neighbours' clocks are all fast alike. Its sender is told.
In the last case a fix is left to try, as a second reader found: to ask the sender's host before any restored message ends, also where the clocks agree. In the others no running clock has measured the outage, and the two runs below hold.
They hold for a small error too: its own clock 30 s ahead reads like its neighbours' 30 s behind after an outage that was 30 s longer. There the host ends the message and says so, since a late command is the greater harm.

**A lead, read and not run.** The sender's host drops `may_be_late` when a Go agent repeats a message, and the receiver's then takes its deadline outright. That deadline is the earlier of the clocks' and the repeat's, and the library gives a repeat only the time that it has left. So it is never too late. A program that sets `no_late_repeats` and repeats with more time, against the API's second rule, is believed up to that time.

**In version 5.** A message whose expiry rests on wall clocks has `may_be_late`. See `TestMessageThatOnlyWallClocksKeepAliveIsMarked`. The rest of this page tells of version 4.

**Found by** the simulator, in seed 1600130256 of f74d572: the neighbours were 2.5 s behind at a start, and lengthened a message's life.

**Cause.** Only wall clocks told a host how long it had been down, and it read them for the rest of the message's life.

**Fix.**
- If only the process has restarted, the kernel's time since boot decides, and no wall clock has a say.
- After a reboot, clocks that differ by under a minute count by the one that leaves less. The host's own, as it read at the start, is one of them: in seed 2000036027 of ed966628 all stepped back before it heard a neighbour.
- If most clocks then show a time before the message was stored, they cannot be right, and the host goes by its own.
- A Go sender's repeat replaces the date, as its host's does at the receiver.
- If a receiver's host and its only neighbour disagree, a message that one of them calls alive is no gap. It is asked for again, and its sender's host decides.
- A deadline is final once a neighbour has borne out the clock.

**Tests.** `TestNoWallClockHasASayWhenOnlyTheProcessRestarts`, `TestDisputedClockAtTheReceiversRebootEndsNoMessageThatItsSenderHolds`, `TestNeighboursThatShowATimeBeforeARebootHaveNoSay`, `TestClocksThatStepBackJustAfterARebootReviveNoMessage` and `TestNeighboursThatAreALittleBehindAtARestartPutOffNoExpiry`.

**Cost.** A row for each start, which [FM17](FM17-clock-steps-and-expiry.md) shares. After a reboot, one clock that is under a minute ahead can end a message that much early, and its sender is told. A disputed message travels twice, and its gap waits for its sender's host.

**What is left, and why no fix is possible.** Take a machine that is off for a minute and comes back with its clock an hour ahead. Take another that is off for an hour and a minute, while its neighbours' clocks fall an hour behind.
Their disks, clocks and inputs are the same. A message with ten minutes to live must be delivered by the first, and must not be by the second. The host goes by the majority, so it is right whenever only one clock is wrong.
That needs neighbours that fall behind by less than the machine was off. We first applied it to any step, but a larger one gives itself away.
With one neighbour it may not send or deliver its own copy. That ends the message if no other host has one, and its sender is told. With none, or with all clocks behind, it can be late ([mail-limits.md](../mail-limits.md)).

**Not built.** Never letting neighbours lengthen a life. One fast clock would then end every waiting message at a reboot.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.

**Tried.** A receiver's host whose own clock calls a message expired asked the sender's host for it again, as at an even split ([the patch](../patches/own-clock-ends-a-message.patch)). Slow neighbours then made nothing late.
But one fast clock then withheld an acknowledged message whose sender's host had lost it, and three tests failed. A sender's host that is in reach settles the matter without that rule.
`TestSendersHostSettlesADisputeOfClocksAndIsNotNeededForIt` has both runs. With no such host they look the same, and the marked delivery is the smaller harm.

**A further fix was built, and undone** with three others, since they may have caused [ZA3](ZA3-late-fixes-of-messages-are-undone.md).

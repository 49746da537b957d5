# WO1: the switch from version 7 saved waiting proposals out of order

State: partly fixed

Known issue (wrong): Proposals of one agent that are made in the last 2 s before the switch from version 7 can be saved out of order, unless their program has today's Go library. Update or stop such programs first.

Found by a model-run test of the upgrade, on real hosts.

- **How it showed.** Five proposals of one agent, made in the last 1.3 s before the switch, were saved as 0, 3, 4, 1, 2.
- **Cause.** It is [IC1](IC1-restart-reorders-waiting-proposals.md), in the released program: that drops its newest places as it leaves. The retries then got new ones, in the order of their connections.
- **Fix.** A retry says how long ago it was first written, and a host that has no place for it gives it that one. The same covers the retries of `Decide` when a disk is lost before any copy has left, and those that a starting host refused before it knew their caller.
- **Tests.** `TestRetriesThatSayTheirAgeKeepTheirOrderThoughNoPlaceIsLeft` and `TestOnlyARetrySaysWhenItWasFirstTried`. In three runs of the script, two saved all five in order, and one refused the second.
- **Cost.** One more field in a session's call. A retry that reconnects after a later one has opened is refused.
- **What is left.** A program that does not say its age, or whose host restarts once more between the later round and its retry. The expected failure of [OP1](OP1-order-is-forgotten-beyond-its-copies.md) shows the same: a retry that looks new.
- **The two runs.** Version 7 reads A and then B, or B and then A, and drops both places as it leaves. In both runs the retries come as B, A, with no age. The new release has the same disk and the same calls, so any order that it picks is wrong in one run. It can only refuse one of the two.
- **Not built.** To open only one of an agent's unknown ids just after the switch. That would refuse new ones too, and a host cannot tell a start after version 7 from one after a move by hand.

**A model-run second reading, at the end of version 8.** The two runs rule out saving both in the right order. They do not rule out keeping the promise, which allows `aborted` for the second. So a fix is possible, at the cost of false refusals just after the switch.
It would miss a retry that comes after those have ended. The bug needs no fault, only an older program and the switch.

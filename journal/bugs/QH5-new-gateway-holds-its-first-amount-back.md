# QH5: a new gateway holds an amount back because of an operator's order of any age

State: fixed

Found by a model-run test of the gateway's fixes.

**How it showed.** An operator had once ordered 60 MW, and crews had closed by hand. A new gateway did not publish 30 on a topic that it cannot read, and paged.

**Cause.** Since QB10 a new state reads the earlier orders by hand. It cannot tell a new output from one whose state was lost while 60 stood.

**Why it has no fix.** Both cases give the gateway the same orders, an empty folder and no reading. If 60 stands, 30 would put load back, which `TestProposalLowersNoAmountThatALostOrOlderStateLacks` forbids.
The order's age does not tell, since expiry undoes nothing. Nor does the machine's memory, since another machine may have written it. So it waits and pages. An operator's order of 0 ends that, and a `confirm` point avoids it.

**Failed attempts.** To pass over every order from before the state: that test then failed. To pass over only those that expired over an hour ago: all tests of that time passed, but 30 would replace a 60 that still stands.
`TestProposalLowersNoUnreadableAmountWhenTheStateIsLost` now shows that.

**Test.** Its test went with the reading of all history, which permits replace.

**Version 5** [switches by position](../switching.md), which replaces all of the above and its tests. A level has a read-back, and one that gives a reading goes by no history.
Tests: `TestProposalOnlyRaisesALevelAboveItsReadBack`.

The other side of this is [GW1](GW1-unreadable-amount-is-lowered.md).

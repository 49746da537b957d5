# RA5: while a handover waited, a follower on a joining host got none of its orders in time

State: fixed

**Found by** model-run tests of the core, and of the clients (RB7). The orders came after 30 s, or not at all. On a host outside both electorates some came 7 s late.

| Cause | Fix | Test |
| --- | --- | --- |
| The host went by the newest manifest, and expected rounds that only the old term's hosts get | It reads through the mesh until the term in force names it | `TestFollowerGetsEachTallyOfAWaitingHandoverWhileItIsInForce` |
| A host has one such read under way. One of a slot that cannot be settled waits 6 s for a dead voter, with or without a handover | After half a second it also reads the running rounds, once a second | `TestSlotsThatCannotBeSettledHoldUpNoNewOutcome` |

**Cost.** While its reads are slow, a host with such followers asks the voters up to twice as often.

**Limit.** A round that is saved well after its deadline can still wait for the slow read. Late tallies are listed as [KN24](KN24-late-tallies-and-slots-in-rough-runs.md).

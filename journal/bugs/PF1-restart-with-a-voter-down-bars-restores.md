# PF1: after a blackout, or a restart with one voter down, gateways held every restore back

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts, as PF1 and PF8. The load stayed off, with `held_back`. Version 3 did not have it.

**Cause.** A gateway's restore must know every slot since the shed, in case an operator has shed too. The slots of a blackout are not `empty` for as long again, nor those around a restart while a quorum needs that voter.

**Fix.** The host marks such a slot `unused` if a quorum that has caught up knows of no round there. The actuator goes by that until its clock is put back. The slot still does not read `empty`.

**Tests.** `TestQuorumsWordIsToldThoughASlotCannotBeCalledEmpty`, `TestSlotOfABlackoutIsKnownToBeUnused`, and a case of `TestNoOldOrderPassesForANewOne`.

**Cost.** With one voter down, one that has lost its disk and one that lies, an order could stay hidden from the actuator. Its own host could always hide one.

**Failed attempt.** The first mark wanted a quorum's pledges, which nobody gives for a blackout.

**Rejected.** Passing over the slots between a round and the one that it names as the last. Only its opener vouches for that name.

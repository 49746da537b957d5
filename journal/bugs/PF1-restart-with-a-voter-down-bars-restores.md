# PF1: with one voter down, another's restart held every restore back

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts. The load stayed off, with `held_back`. Version 3 did not have it.

**Cause.** A gateway's restore must know every slot since the shed, in case an operator has shed too. The slots around the restart are not `empty` while a quorum needs the restarted voter.

**Fix.** The host says that a quorum has `pledged` such a slot, and the actuator goes by that. The slot still does not read `empty`.

**Tests.** `TestQuorumsPledgeIsToldThoughASlotCannotBeCalledEmpty`, and a case of `TestNoOldOrderPassesForANewOne`.

**Cost.** With one voter down, one that has lost its disk and one that lies, an order could stay hidden from the actuator. Its own host could always hide one.

**Rejected.** Passing over the slots between a round and the one that it names as the last. Only its opener vouches for that name.

# QD2: a host with a slow clock called a good order not in force, and blamed the other clocks

State: fixed

Found by a model-run test of the record, with wrong clocks. A host that was over 5 s slow gave each new tally with no `expires`, and said that it was opened under clocks that ran ahead.

**Cause.** The host judges by its own clock, and the reason named only one of the two ways in which that can be before a tally's time.

**Fix.** The reason names both. `expires` is still left out: the host's agents most likely share its clock, and one that checks only the expiry would obey the order for too long.
An agent with a better clock goes by `inForceFrom` and the motion's own expiry, as the actuator does.

**Test.** `TestTallySavedUnderClocksThatRanAheadIsNotInForce`.

**Cost.** None.

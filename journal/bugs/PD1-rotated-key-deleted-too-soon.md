# PD1: a rotated key was deleted while its term still needed it

State: fixed

Found by a model's reading of the code, and shown in the simulator. Two voters were rotated while a handover waited to move them out. An hour later their old keys were gone, so their term could never stop.

**Cause.** The hourly check looked only at the authorities that the host had taken up, and after a restart a voter that leaves takes up none until it is called. It also took the day's grace from the wall clock, so one step ended that.

**Fix.** The check takes up each authority in which the host has had a part, if a term of it lacks its certificate. The day must really have passed.

**Tests.** `TestVoterThatLeavesKeepsItsRotatedKeyWhileTheHandoverWaits`, and `TestRotatedKeyIsDeletedOnlyAfterItsTermHasEnded`, which used to demand the deletion after a mere step.

**Cost.** After a blackout an old key stays for as long again.

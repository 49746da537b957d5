# QL2: a host with overdue slots said again and again that it was copying history

State: fixed

Found by a model's rerun of an earlier bug's script, on real hosts. After a forced handover left 150 slots open, `status` told the operator by turns to replace no disk, and that all was well.

**Cause.** The host asks its peers for each overdue slot's outcome, and any such question counted as copying.

**Fix.** For the status, a slot that the host knows to be open does not count.

**Test.** `TestHostThatAsksAgainForAnOpenSlotDoesNotSayThatItIsCopying`.

**Cost.** None.

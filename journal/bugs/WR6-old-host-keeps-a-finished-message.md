# WR6: a former host kept a finished message while another of its pair waited

State: partly fixed

Known issue (Sending messages): While a moved receiver's new host is away, or is its sender's too, its old host keeps a finished message while over 16 KiB of the pair's others wait.

Found by a model-run check of clients' records, on real hosts.

- **How it showed.** Two messages waited when their receiver moved, and it consumed the first. 40 s later the old host still had that.
- **Cause.** A [deposit](TA2-receiver-moves-and-a-disk-is-lost.md) is signed as a whole, and was erased only when all of it was confirmed or had expired.
- **Fix.** The new host answers the old one's word every 10 s with what it has stored. Once that is all, the messages are on two disks again, and the deposit is erased.
- **Test.** `TestDepositIsErasedOnceTheNewHostHasItsMessages` failed before.
- **A second fix.** A message can finish before the new host has all the others on a second disk: `TestDepositStaysWhileOneDiskHasBothBoxes` shows why. Within 10 s the sender's host then deposits the rest anew, if that is under 16 KiB. `TestFinishedMessageLeavesASmallDepositThatStillBringsBackTheRest` failed before. It costs a signature, a sync at each host and those bytes, at most every 10 s.
- **What is left.** A larger backlog, or a sender's host that is down or restarts just then. Sending it all every 10 s would fill a thin line, and the old host would lack its further parts each time. Parts that are signed and erased one by one need another format, and were not tried.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.

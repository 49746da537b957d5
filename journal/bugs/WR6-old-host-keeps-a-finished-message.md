# WR6: a former host kept a finished message while another of its pair waited

State: partly fixed

Known issue (Sending messages): While a moved receiver's new host is away, or is its sender's too, its old host keeps a finished message until the pair's last one is finished.

Found by a model-run check of clients' records, on real hosts.

- **How it showed.** Two messages waited when their receiver moved, and it consumed the first. 40 s later the old host still had that.
- **Cause.** A [deposit](TA2-receiver-moves-and-a-disk-is-lost.md) is signed as a whole, and was erased only when all of it was confirmed or had expired.
- **Fix.** The new host answers the old one's word every 10 s with what it has stored. Once that is all, the messages are on two disks again, and the deposit is erased.
- **Test.** `TestDepositIsErasedOnceTheNewHostHasItsMessages` failed before.
- **What is left.** A message that is finished before the new host has all the others on a second disk: `TestDepositStaysWhileOneDiskHasBothBoxes` shows why. A new deposit after each would end that. It was not built, since it would send the whole backlog every 10 s.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.

**A further fix was built, and undone** with three others, since they may have caused [ZA3](ZA3-late-fixes-of-messages-are-undone.md).

# WX6: the first message for a moved receiver waited twice for its silent old host

State: fixed

Found by a model-run test of the fix of [TA2](TA2-receiver-moves-and-a-disk-is-lost.md), on real hosts. That fix caused it, and no release had it.

- **How it showed.** After a reboot of the sender's host, the message took 6 s, where 3 s are documented.
- **Cause.** The sender's host waited 3 s for its deposits. Only then did the receiver's see a run, and wait 3 s for the old host's gaps.
- **Fix.** The sender's host says that it is waiting, and the receiver's asks at once.
- **What failed.** We first took both waits for the sender's, and woke its channel sooner. That changed nothing.
- **Test.** `TestMessageForAMovedReceiverWaitsOnlyForTheOldHostsAnswer` allowed 7 s. It now allows 4 s, and failed before.
- **Cost.** One small record for each such pair after a reboot.

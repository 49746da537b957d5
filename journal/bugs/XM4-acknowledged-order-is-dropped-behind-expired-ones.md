# XM4: acknowledged order is dropped behind expired ones

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** The receiver is away. "open" is acknowledged. The sender's host restarts 18 times, and a message of each start expires. "close" is acknowledged. The sender's host is down for 20 s as the receiver comes.
- **How it shows.** "open", and an unmarked gap for "close".
- **What is right.** Both orders.
- **Cause.** `originOf` (mailbox/order.go) notes only the last 16 lives, and not those of the runs that still wait. So `lifeToHand` takes "close" for a backup's, `putOff` deletes its payload, and it is a gap 10 s later. `doubtsOrder` had let it be acknowledged.
- **Fix.** Each pair keeps the order of all its sender's lives since the last confirm (`lives.Line`), in the table `mail-inbox-lives`. At 1,024 lives the runs of a further one wait at their sender's host, unacknowledged.
- **Cost.** One row for each pair with messages of several lives. Version 5 passes over it, and a missing row is rebuilt from the runs.
- **Tests.** `TestAcknowledgedMessageFollowsAnEarlierOneAcrossManyLivesThatExpired`.
- **Without the fix,** 4 of the 20 seeds of `TestAcknowledgedMessagesOutlastDrawnRestartsAndPauses` fail.

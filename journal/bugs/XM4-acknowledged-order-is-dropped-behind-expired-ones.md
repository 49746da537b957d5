# XM4: acknowledged order is dropped behind expired ones

State: open

Known issue (Sending messages): Acknowledged order is dropped behind expired ones.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The receiver is away. "open" is acknowledged. The sender's host restarts 18 times, and a message of each start expires. "close" is acknowledged. The sender's host is down for 20 s as the receiver comes.
- **How it shows.** "open", and an unmarked gap for "close".
- **What is right.** Both orders.
- **Cause, by reading.** `originOf` (mailbox/order.go) notes only the last 16 lives, and not those of the runs that still wait. So `lifeToHand` takes "close" for a backup's, `putOff` deletes its payload, and it is a gap 10 s later. `doubtsOrder` had let it be acknowledged.
- **Tests.** None yet.

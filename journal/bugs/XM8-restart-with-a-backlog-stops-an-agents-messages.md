# XM8: restart with a backlog stops an agents messages

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A Go sender has 40,000 small batches waiting for an absent receiver, and each twelfth has expired. Its host gets a clean restart. It sends "open" to another agent, which listens.
- **How it shows.** Nothing new of that `Mail` is taken for about 80 s. "open" ends `undeliverable` on an idle network.
- **What is right.** `consumed` at once, as when none has expired.
- **Cause.** The library repeats the backlog first. For each repeated batch, `knows` and `repeat` call `outStream.describe` (mailbox/receipts.go), which copies and sorts all 3,334 outcomes. The agent's share stretches that fourfold.
- **Fix.** `describe` finds the outcomes of a batch by binary search, and copies only those.
- **Tests.** `TestRepeatCostsNoMoreBesideThousandsOfOutcomes`.

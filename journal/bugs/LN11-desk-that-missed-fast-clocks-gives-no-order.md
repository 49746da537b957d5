# LN11: a dispatcher's host that was off while all clocks ran ahead could give no order

State: open

Known issue (stops): If a step is saved while all clocks run ahead, a dispatcher's host that starts after they are put right has its orders and restores held by the voters. The command fails. Order from another dispatcher's host, which ends that.

Found by [the drawn nights](../switching-nights.md), in 1 of 600. It is the rest of [LN5](LN5-orders-fail-after-clocks-go-back.md).

- **How it showed.** All clocks ran two hours ahead, and one dispatcher gave an order while the other's host was off. After the clocks were right, that host's `restore` failed: "the voters have not agreed".
- **Cause.** A desk passes over a step that is dated over a minute ahead. Its own steps then do not name that one in `after`, and voters hold a step whose proposer did not know the newest.
- **Not tried.** To name it in `after` all the same. A host whose own clock is slow sees the same, and would then release feeders that it knows nothing of.
- **Test.** `TestDeskThatWasOffWhileAllClocksRanAheadGivesOrdersOnceTheyAreRight` is expected to fail.

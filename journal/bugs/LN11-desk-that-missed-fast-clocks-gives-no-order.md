# LN11: a dispatcher's host that was off while all clocks ran ahead could give no order

State: fixed

Found by [the drawn nights](../switching-nights.md), in 1 of 600. It is the rest of [LN5](LN5-orders-fail-after-clocks-go-back.md).

- **How it showed.** All clocks ran two hours ahead, and one dispatcher gave an order while the other's host was off. After the clocks were right, that host's `restore` failed: "the voters have not agreed".
- **Cause.** A desk passes over a step that is dated over a minute ahead. Its own steps then do not name that one in `after`, and voters hold a step whose proposer did not know the newest.
- **Fix.** The desk takes such a step if most gateways call it their newest, in reports that are dated over a minute before it. It then stands where a desk does that saw the step in its time.
- **Wrong guess.** That a host whose own clock is slow sees the same. Its gateways' reports are dated after the step.
- **Test.** `TestDeskThatWasOffWhileAllClocksRanAheadGivesOrdersOnceTheyAreRight`
- **Cost.** None.

# ZN15: two nights with right clocks were never traced

State: open

Known issue (wrong): If a crew closes a shed feeder onto a fault while there is no quorum, the order can go on as if nobody had taken over. A screen once counted a feeder that was open by name, and not by its order. Neither is traced.

Found by [the drawn nights](../switching-nights.md), in seeds 6606354 and 6608723.

- **The first.** Two gateways were out. A crew closed a shed feeder, and protection opened it before the next reading. Half a minute later a crew closed another, and the order made up for that one.
- **The second.** A screen with no concern had 12 MW off, of which an order's step had last opened only 6. The other feeder was open by name.
- **No fix was tried.** In both the judge may ask more than a gateway can see.
- **Expected failure.** `TestTwoNightsThatWereNeverTracedBreakNoInvariant`.

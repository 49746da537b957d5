# KW4: an actuator missed an order in 6 of 10 wide outside runs

State: open

- **Found by** the outside check.
- **Likely causes,** all fixed: [FR1](FR1-no-order-while-a-handover-waits.md), [FG14](FG14-host-leaves-electorate.md) and [FG24](FG24-start-misses-an-order.md). None was shown to be this one's.
- **Tried.** `qmesh-blackbox drawn` with seeds 201 to 204, two at a time on an overloaded machine. None of them ran to its end, so they show nothing.
- **What is left.** Run seeds 201 to 210, one at a time, on a quiet machine.
- **Seen again** after those fixes: seed 1 broke `orders-arrive` for 11 of 503 orders, on 8 cores that other work shared. That run is its expected failure.

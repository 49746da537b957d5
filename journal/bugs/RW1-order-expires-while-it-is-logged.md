# RW1: an actuator could hand over an order that had just expired

State: fixed

**Found by** a reading of the code, after seed 1 of `qmesh-blackbox drawn` broke `orders-true` once in 3,843 orders on a machine that stalled. That record was not kept, so its cause is not known.

**Cause.** The actuator logged "order begun" after its last look at the order's end. It looked again only if a second had passed and the order was not superseded.
That look also trusted a timer, which fires late after a stall and never notices a step of the clock. A stall before the timer was set made the order's context outlast the order.

**Fix.** The actuator reads its clocks as the last thing before it calls the program. The context's end is reckoned from before the first reading. An order that ends meanwhile goes to `Config.Missed`.

**Tests.** Two cases of `TestNoOldOrderPassesForANewOne`: "an order that expires while its line is logged…" and "nor is one whose date the clock passes meanwhile…".

**Cost.** None.

**The check could also fail by itself.**

| How | Now |
| --- | --- |
| It took the time of an order after waiting for the lock that all agents share | It takes the time first |
| A stall between the actuator's last look and the call counted against it, though no program can prevent that | `orders-true` judges when the order was logged, and when its context ends. The old condition is the timed check `orders-in-time` |
| No other agent saw a tally that an intruder saved before they began, or as they stopped | The check reads such slots at the end |
| `signed` failed if the first host that was asked lacked a manifest, or took over 5 s | It takes the longest chain, after the agents have stopped, and waits a minute |
| `only-proved` failed if a proof came just before the agents stopped | It waits up to a minute for the alarm |

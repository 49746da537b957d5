# KN2b: a sparing from fast clocks comes back for a reader with no state

State: open

Known issue (other): If a feeder was spared or opened by name while all clocks ran ahead, a gateway or host that later loses its state may spare or hold it again. After a step of that time, the voters may hold every step.

It is the rest of [KN2](KN2-resume-from-fast-clocks-ends-a-later-stand-down.md), found by reading. Only a reader that had the next true directive in its own time sets the earlier ones aside. An `include` would have to name what it ends, as a resume now does. No breaker moves for it.

The voters may also hold every step until that date: see [GA14](GA14-orders-from-clocks-that-ran-ahead-come-back.md). We found no fix of that for a lost state, and have not run it.

`TestSparingFromFastClocksEndsAlsoForAReaderThatComesLater` shows it, as an expected failure.

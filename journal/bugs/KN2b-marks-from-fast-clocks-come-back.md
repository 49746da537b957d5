# KN2b: a sparing from fast clocks comes back for a reader with no state

State: open

Known issue (other): If a feeder was spared or opened by name while all clocks ran ahead, a gateway or host that later loses its state may spare or hold it again. After a step of that time, the voters may hold every step.

It is the rest of [KN2](KN2-resume-from-fast-clocks-ends-a-later-stand-down.md), found by reading. Only a reader that had the next true directive in its own time sets the earlier ones aside. An `include` would have to name what it ends, as a resume now does. No breaker moves for it.

The voters may also hold every step until that date: see [GA14](GA14-orders-from-clocks-that-ran-ahead-come-back.md). We found no fix of that for a lost state, and have not run it.

`TestSparingFromFastClocksEndsAlsoForAReaderThatComesLater` shows it, as an expected failure.

Two ways were worked out on paper, and neither was built.

| Option | Why not |
| --- | --- |
| Any directive that names the far one as `after` sets it aside, whenever it is read | It works only until the far date comes. And a true sparing that was read under the far one is lost, which is worse than one too many |
| Each directive names the far slots in its id, until their dates have passed | A thief could name slots that are yet to come, and so outrank a true sparing. Only eight fit |

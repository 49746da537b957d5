# KH6: a liar that withholds its stop halts an authority while a voter has a far slot

State: open

Known from [term-boundaries.md](../term-boundaries.md), which shows that no rule mends it while a term ends at one slot. It needs slots that the old term keeps, which were tried and not taken: see [waits-of-terms.md](../waits-of-terms.md). An override ends the wait.

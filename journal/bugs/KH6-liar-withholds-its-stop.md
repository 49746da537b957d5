# KH6: a liar that withholds its stop halts an authority while a voter has a far slot

State: open

Known from [term-boundaries.md](../term-boundaries.md), which shows that no rule mends it while a term ends at one slot. It needs the same new manifest field as [KH3](KH3-clocks-ahead-hold-up-a-handover.md), which was not tried. An override ends the wait.

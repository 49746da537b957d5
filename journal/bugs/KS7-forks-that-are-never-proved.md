# KS7: some forks that have ended were never proved

State: partly fixed

**Found** by reading, and recorded in [guilt-and-keys.md](../guilt-and-keys.md). None of these gives a wrong answer or blames an honest host. The false shares of this row have an account of their own.

| The fork escaped | Cause | Now |
| --- | --- | --- |
| if its two neighbours were apart for 2 minutes | Each dropped the other's half of the proof by age | Fixed. While a partner is out of reach, a neighbour keeps 65,536 more blocks, about 2 MiB, and shows it all ends of runs |
| after over 8 restarts in 2 minutes, with a dropper on each path that is tried | The list of ends is bounded | Open. Refusing a new incarnation until there is room was rejected: one dead partner would then shut out an honest host that restarts |
| if a neighbour restarted before it had compared | Its window is in memory | Open, and not tried. The window would have to be written for every frame |

A twin that lives about a second can still go without an alarm. Its frames then look like those that are in flight at an honest restart, which must raise none.

**Test.** `TestForkIsProvedAfterItsNeighboursHaveBeenApartForMinutes`.

# LS1: on the thinnest links, rounds are late from half a minute after a long split

State: open

Known issue (Voting): On the thinnest links that `plan` accepts, rounds can be late from half a minute after a long split has healed.

Found by [a model-run check](../links-checked.md#the-split-on-real-hosts) on ten real hosts, in both of two runs. Rounds resumed at once, and 28 to 30 s later those of all four authorities became late.

It is not traced. No play shows it, so it has no test.

**Three more runs did not show it,** though one had the build on which it was found. The scenario was written anew from the description: 1% loss, one agent a host in each authority, and 70 s after the healing.
The three meshes shared four cores with a full CI for their last five minutes, and waits for a core added 3.7 times their work.

| Build and seed | Owed rounds missed | Slowest, ms | kB/s on all links, in each 20 s from the healing | Fullest link in any 2 s of those, kbit/s of 528 |
| --- | --- | --- | --- | --- |
| With pages of eight, 68401 | 0 of 143 | 1,342 | 721; 559; 546 | 415; 360; 337 |
| The same, 68402 | 0 of 143 | 1,463 | 623; 585; 595 | 465; 338; 389 |
| Without them, 68401 | 0 of 144 | 1,132 | 672; 620; 602 | 420; 383; 395 |

The first run had one late round, which was not owed. Bytes leave out TLS. From 20 to 40 s, `gather` took about 205 kB/s, audits 65 to 70, `watch` 36 to 44, history 20 to 38, and routes 12 to 27.
Nothing bursts at 30 s, so the pages of eight cannot be credited with a cure.

| Guess | What we found |
| --- | --- |
| A client's question every 30 s | It is the actuator's, and the lab runs none here |
| Hosts that are short of processor time give a backlog every turn | We forced that state for 20 s on three and on ten simulated hosts, after a split of 90 s. No round was late |
| The busy machine | Not tested. These runs were on one too |

After the healing a mesh takes about a core, where it took under half of one in the split's first minutes. That may explain the three meshes on two cores.

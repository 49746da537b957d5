# Against version 2

Each pair ran on the same 40 machines of 8 cores, once. Their speed drifted: the prototype's p99 in the first attacked period was 1,265 ms, and 1,445 ms an hour and a half later, where others had measured 1,000.
The rows of the last hour are so all worse than earlier ones, for both versions.

| Scenario | 703455c | Version 3 | Commit |
| --- | --- | --- | --- |
| `tidewater`, 30 s: p99 ms | 667, 742 | 668, 825 | 99df589 |
| its core a host | 0.132, 0.135 | 0.112, 0.114 | |
| its busiest host | 0.41, 0.39 | 0.36, 0.37 | |
| `half-droppers`: owed rounds missed | 325 of 547, late | 0 of 596, early | just before 99df589 |
| the same on seed 3580736 | not run | 99 of 569, late | 99df589 |
| `thirty-central`, late | 153 of 594 | 188, 219 and 290 | 99df589, and two small variants of it |
| the same for 32 s, early | 7 of 468 | 3 of 467 | before 99df589 |
| `long-chains`, 26 s, early | 1 of 511 | 10 of 514 | before 99df589 |
| `stall-and-recover`, 26 s on 128 cores: saved | 247 of 520 | 0 of 520, on other machines; see below | just after 99df589 |

So calm hosts cost 15% less, and half-droppers do less harm. But where the CPU runs out, version 3 does worse. It deleted the rules by which closers, timeouts and hubs gave way under overload, as
heuristics that no kept case needed. The kept cases were too small to show that they were needed.

## Trials on `stall-and-recover`

Rounds are missed there from the start, before the stall. Each trial is one run of 20 s on 128 cores.

| Trial | Saved of 400 |
| --- | --: |
| A saturated caller sends no list while its tree delivers | 0 |
| A saturated caller orders no flood at all | 0 |
| A message's timeout allows for the host's own longer waits, at each hop | 202, with 1 owed round missed and 13 in the warm-up |
| That, with no floods and earlier refusals | 0 |

The first and third ran on the machines of 703455c's run, and the others on sixteen more, where nothing ever saved a round. We had blamed the floods. The cause was that every host
stretched its tick, flows took that for lost paths, and their resends took the CPU. The third trial is kept. It goes against the aim that no timeout reads the overload, and no small test needs it.

## On one machine

Three turns each, with the candidate between 99df589 and d6ff974. The machine waited for its cores in the candidate's first turn and 703455c's second.

| | 703455c | Version 3 |
| --- | --- | --- |
| `floor-calm`, p99 ms | 555, 2,000, 544 | 991, 591, 642 |
| its core a host | 0.040, 0.058, 0.038 | 0.044, 0.040, 0.040 |
| `floor-messages`, p99 ms | 176, 173, 176 | 250, 250, 250 |
| its core a host | 0.046, 0.047, 0.045 | 0.037, 0.029, 0.031 |
| `versus-cometbft`, p99 ms | 88, 161, 71 | 103, 77, 83 |
| its CPU-ms a decision | 1,595, 1,563, 1,572 | 1,920, 1,751, 1,698 |

Messages cost about 0.7 of what they did. Calm rounds cost no less, and a lone round a tenth more. We put that down to the wider split of seat keys, and have not shown it.

# Against version 2

## Version 3 as it stands

Each pair took turns on the same machines, once. The share in brackets is the most time that one machine of the run lost to others. Version 3 is df102e9 or a650766.

| 320 cores | 703455c | Version 3 |
| --- | --- | --- |
| `tidewater`, 30 s: p99 ms | 878 (28%), 566 (11%) | 1,140 (51%), 515 (11%) |
| its core a host | 0.130, 0.120 | 0.115, 0.102 |
| `half-droppers`: owed rounds missed | 264 of 559 (45%) | 3 of 577 (30%) |
| its worst period, core a host; messages delivered | 0.257; 77% | 0.212; 99.9% |
| `thirty-central`: owed rounds missed; p99 ms | 6 of 607; 1,686 (10%) | 7 of 608; 1,921 (10%) |
| `stall-and-recover`, 30 s on 128 cores: saved of 600 | 45 | 0 |

| One machine, three turns | 703455c | Version 3 |
| --- | --- | --- |
| `versus-cometbft`: p99 ms | 61, 74, 71 | 70, 88, 147 |
| its CPU-ms a decision | 1,470, 1,626, 1,491 | 1,418, 1,667, 2,110 |
| `first-rounds`: p99 ms | 888, 1,243, 827 | 1,022, 828, and none saved |
| its core a host | 0.0166, 0.0179, 0.0164 | 0.0184, 0.0176, 0.0250 |
| `message-load`: core a host | 0.057, 0.059, 0.060 | 0.036, 0.038, 0.037 |

In version 3's third turn the machine waited 794 s for its cores, and in the other five 6 to 56 s. We have not shown that this is why no round was saved.
So messages cost 0.63 of what they did, and a calm host 0.85. Calm rounds alone cost no less, and are no quicker.

Version 3 no longer refuses messages for overload, nor allows for it in their timeouts. We put the allowance back, and then both, and ran db54d11 too, which had both. On those machines each saved none of 400 rounds of `stall-and-recover`.
So they stay out, though the trial below once gained by the allowance.

## Before the flood was made smaller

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

### Trials on `stall-and-recover`

Rounds are missed there from the start, before the stall. Each trial is one run of 20 s on 128 cores.

| Trial | Saved of 400 |
| --- | --: |
| A saturated caller sends no list while its tree delivers | 0 |
| A saturated caller orders no flood at all | 0 |
| A message's timeout allows for the host's own longer waits, at each hop | 202, with 1 owed round missed and 13 in the warm-up |
| That, with no floods and earlier refusals | 0 |

The first and third ran on the machines of 703455c's run, and the others on sixteen more, where nothing ever saved a round. We had blamed the floods. The cause was that every host
stretched its tick, flows took that for lost paths, and their resends took the CPU. The third trial was kept until f7941e7.

### On one machine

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

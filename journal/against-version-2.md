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
| `stall-and-recover`, 26 s on 128 cores: saved | 247 of 520 | 0 of 520 | just after 99df589 |

So calm hosts cost 15% less, and half-droppers do less harm. But where the CPU runs out, version 3 does worse. It deleted the rules by which closers, timeouts and hubs gave way under overload, as
heuristics that no kept case needed. The kept cases were too small to show that they were needed.

## Trials on `stall-and-recover`

Rounds are missed there from the start, before the stall. Each trial is one run of 20 s on 128 cores.

| Trial | Saved of 400 |
| --- | --: |
| A saturated caller sends no list while its tree delivers | 0 |
| A saturated caller orders no flood at all | 0 |

# Figures of version 2

These figures are of version 2, whose hosts were those of b79a135. Its known faults are those of that time. [Performance](../docs/performance.md) has today's figures.

## Method

Every host is a real process, built with Go 1.26. Hosts, agents and emulated links share the cores, so times include waiting for one.
"p99" is the time from a round's scheduled opening until its proposer has the saved tally. "Last voter" is the time until every connected voter has it.

**On one machine.** A 32-core AMD EPYC virtual machine ran nothing else. Each scenario ran three times, cut short, with its own seed.

```sh
go build -o bin/ ./cmd/qmesh-lab
taskset -c 0-11 bin/qmesh-lab run scenarios/versus-cometbft.toml --out out --set duration=20s
bin/qmesh-lab run scenarios/message-load.toml --out out --set duration=10s --set warmup=4s
bin/qmesh-lab run scenarios/first-rounds.toml --out out --set duration=16s
go test ./e2e -run '^$' -bench 'Neighbours/(lone|stream)'
```

**On separate machines.** Each had 8 virtual AMD EPYC cores, with about 3 ms between any two on top of the emulated delay. Each scenario ran once for each seed, whole, with [`--machines`](../docs/dev/lab.md).
At most 33 machines could be had, which is 264 cores where the scenarios allow 320 or 400. Drawn and second seeds were chosen at random before the runs.

Machines of this kind differ widely. Version 1 had a p99 of 302 to 359 ms in `tidewater` on the machines behind the goals, and 694 ms on these. So compare only runs that took turns on the same machines, as [the journal](against-version-1.md) does.

## Beside CometBFT

In `versus-cometbft`, 118 hosts take one decision every 2 s, with no link delay. CometBFT v0.40.1 ran in turn on the same graph and 12 cores, with one validator a host, 10 ms gossip, no empty blocks and its state in memory.
A run has 10 decisions, so p99 is the slowest.

| | p50 ms | p99 ms | CPU-ms a decision | MB a decision | MiB a host |
| --- | --- | --- | --- | --- | --- |
| qmesh | 63, 60, 57 | 75, 75, 65 | 1,576, 1,434, 1,407 | 2.5 | 33 to 34 |
| CometBFT | 508, 469, 494 | 628, 535, 542 | 14,569, 13,417, 13,364 | 45 to 47 | 62 to 63 |
| ratio | | **8.4, 7.1, 8.3** | **9.2, 9.4, 9.5** | 18 | |
| goal | | 15 | 20 | | |

## Load on one machine

In `message-load`, 300 hosts each log 5,000 messages a second while 15 authorities vote. In `first-rounds`, 12,000 agents on 800 hosts vote in 40 regional electorates, and two intruders are caught.
All six runs kept every promise and saved every round.

| | p50 ms | p99 ms | Last voter, p99 ms | Core a host | Message p99 ms | Disk, kB/s | MiB a host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `message-load` | 211, 178, 202 | 324, 360, 344 | 521, 473, 528 | **0.058, 0.060, 0.063** | 198, 211, 211 | 127 to 130 | 41 to 42 |
| its goals | | | | 0.023 | 250 | 300 | |
| `first-rounds` | 430, 450, 424 | 887, 842, 707 | 1,097, 967, 867 | 0.015, 0.016, 0.015 | | 16 to 18 | 39 to 40 |

## Between two idle neighbours

The link is loopback, with no limit on its rate. Each time is a run's median.

| What | Three runs | Goal |
| --- | --- | --- |
| One message through the Go library, until its sender knows that it was consumed | 1.3, 1.3, 1.3 ms | 5 ms |
| One message by gRPC, until it is received | 2.6, 2.7, 2.4 ms | 5 ms |
| The same by JSON | 2.7, 2.5, 2.7 ms | 5 ms |
| A stream of messages of 160 bytes | 32, 34, 25 MB/s | 10 MB/s |
| A stream of messages of 64 KiB | 40, 40, 40 MB/s | 10 MB/s |

A plain call that is made before the sender's last message has been confirmed waits for a batch, about 45 ms.

## On separate machines

A missed round counts as the deadline in p99. "Owed, missed" includes the warm-up. † marks a run in which some machine's cores were over 85% full for a period.

### The full load, with no attack

The goals for `tidewater` are a p99 of 230 ms, 320 ms to the last voter, 0.045 core a host and 0.15 on the busiest, and 250 ms for messages. All are missed. The median host writes 227 kB/s to disk, against a goal of 300.

| Scenario | Seed | Machines | Promises | Saved in time | Owed, missed | p99 ms | Last voter, p99 ms | Core a host | Busiest | Messages delivered | Message p99 ms |
| --- | --: | --: | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `tidewater` | 1 | 33 | kept | 2,400 of 2,400 | 0 | 755 | 954 | 0.113 | 0.33 | 99.99% | 314 |
| `tidewater-regional` | 1 | 16 | kept | 2,400 of 2,400 | 0 | 354 | 541 | 0.056 | 0.25 | 100.00% | 176 |

The wire accounts for about 164 ms. We put the rest down to waiting for a core, since all 40 rounds open at once. No one cost stands out. In a profile of all hosts at 69e3561, checking certificates took 16% of the CPU, system calls 14%,
checking Ed25519 signatures 10%, signing shares 7% and allocating memory 7%.

### Attacks, stalls and too little CPU

| Scenario | Seed | Machines | Promises | Saved in time | Owed, missed | p99 ms | Last voter, p99 ms | Core a host | Busiest | Messages delivered | Message p99 ms |
| --- | --: | --: | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `field-hardware` | 16 | 32 | **broke L1 M2 T3** | 404 of 800 | 223 | 2,000 | 50,539 | 0.132 | 0.23 | 73.98% | 21,299 |
| `fifty-colluders` | 1 | 32 | kept | 794 of 800 | 0 | 1,226 | 1,647 | 0.190 | 0.58 | 94.89% | 3,584 |
| `fifty-colluders` | 6572829 | 33 | kept | 789 of 800 | 0 | 1,602 | 3,313 | 0.204 | 0.55 | 91.41% | 6,963 |
| `half-droppers` | 3580736 | 32 | **broke L1** | 720 of 800 | 10 | 2,000 | 5,631 | 0.176 | 0.44 | 97.01% | 4,710 |
| `half-droppers` | 5 | 32 | **broke L1** | 715 of 800 | 7 | 1,652 | 6,976 | 0.180 | 0.51 | 98.02% | 3,123 |
| `long-chains` | 11 | 32 | **broke L1** | 997 of 1,000 | 1 | 1,221 | 1,915 | 0.218 | 0.46 | 97.38% | 973 |
| `long-chains` | 7037988 | 33 | kept | 996 of 1,000 | 0 | 1,486 | 2,085 | 0.228 | 0.49 | 96.95% | 1,126 |
| `radio-bursts` | 7655580 | 4 | **broke M2** | 150 of 150 | 0 | 634 | 830 | 0.070 | 0.22 | 90.82% | 4,915 |
| `radio-bursts` | 14 | 4 | **broke M2** | 150 of 150 | 0 | 923 | 1,759 | 0.070 | 0.19 | 88.54% | 5,222 |
| `slow-relays` | 2543412 | 32 | kept | 800 of 800 | 0 | 1,361 | 1,991 | 0.124 | 0.42 | 99.97% | 384 |
| `slow-relays` | 6 | 32 | kept | 800 of 800 | 0 | 991 | 1,944 | 0.125 | 0.42 | 100.00% | 307 |
| `small-stall` | 3494624 | 1 | kept † | 144 of 160 | 0 | 670 | 966 | 0.036 | 0.08 | 100.00% | 3,789 |
| `small-stall` | 15 | 1 | kept † | 144 of 160 | 0 | 777 | 1,222 | 0.039 | 0.09 | 100.00% | 4,506 |
| `stall-and-recover` | 9422261 | 16 | **broke L1 M2 T1** † | 856 of 1,000 | 29 | 2,000 | 3,356 | 0.098 | 0.28 | 88.47% | 18,022 |
| `stall-and-recover` | 12 | 16 | **broke L1 M2 T1** † | 842 of 1,000 | 22 | 2,000 | 7,947 | 0.101 | 0.27 | 85.35% | 21,299 |
| `thirty-central` | 1 | 32 | kept | 678 of 800 | 0 | 1,228 | 5,213 | 0.159 | 0.43 | 93.63% | 2,202 |
| `thirty-central` | 5260440 | 33 | **broke L1** | 662 of 800 | 10 | 1,704 | 6,909 | 0.172 | 0.52 | 92.11% | 4,915 |
| `tidewater` | 1 | 6 | **broke L1 M2 T3** † | 18 of 2,400 | 1,219 | 2,000 | 144,753 | 0.049 | 0.13 | 50.75% | 30,310 |
| `wide-growth` | 13 | 32 | **broke L1 M2 T3** † | 0 of 1,960 | 1,767 | 2,000 | 71,089 | 0.109 | 0.51 | 41.10% | 29,491 |
| `wide-growth` | 7274835 | 33 | **broke L1 M2 T3** † | 0 of 1,960 | 1,713 | 2,000 | 71,162 | 0.112 | 0.46 | 42.19% | 30,310 |

### Other scenarios

| Scenario | Seed | Machines | Promises | Saved in time | Owed, missed | p99 ms | Last voter, p99 ms | Core a host | Busiest | Messages delivered | Message p99 ms |
| --- | --: | --: | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `every-proof` | 1 | 4 | kept | 158 of 160 | 0 | 602 | 2,832 | 0.109 | 0.27 | 81.31% | 525 |
| `growth` | 1 | 32 | **broke L1 T1** † | 1,951 of 1,960 | 4 | 1,640 | 2,368 | 0.062 | 0.29 | 96.06% | 1,357 |
| `honest-accidents` | 1 | 4 | kept | 205 of 240 | 0 | 266 | 4,803 | 0.039 | 0.08 |  |  |
| `rogue-authorities` | 1 | 4 | kept | 142 of 160 | 0 | 435 | 2,839 | 0.037 | 0.09 |  |  |
| `silent-relays` | 1 | 4 | kept | 150 of 150 | 0 | 870 | 1,568 | 0.055 | 0.15 | 98.49% | 896 |
| `slow-links` | 1 | 4 | kept | 90 of 90 | 0 | 1,368 | 1,614 | 0.091 | 0.21 | 98.45% | 275 |
| `thirty-quarantined` | 1 | 32 | kept | 799 of 800 | 0 | 747 | 975 | 0.105 | 0.36 | 94.59% | 250 |

The three scenarios that were timed on one machine kept every promise here too.

### Drawn scenarios

All 60 small ones kept every promise on real hosts. That does not mean that none fail: of 2,100 that were played in the simulator on earlier commits, 34 broke one. These are the ten of full size:

| Scenario | Seed | Machines | Promises | Saved in time | Owed, missed | p99 ms | Last voter, p99 ms | Core a host | Busiest | Messages delivered | Message p99 ms |
| --- | --: | --: | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| drawn | 1144699 | 33 | kept | 307 of 308 | 0 | 2,852 | 3,293 | 0.095 | 0.27 |  |  |
| drawn | 2408472 | 33 | kept | 236 of 240 | 0 | 890 | 5,949 | 0.079 | 0.58 | 85.14% | 250 |
| drawn | 2828707 | 33 | **broke M2** | 645 of 660 | 0 | 1,456 | 3,518 | 0.110 | 0.52 | 88.58% | 3,277 |
| drawn | 3733563 | 33 | **broke L1 M2 T1** † | 1,120 of 1,160 | 14 | 2,000 | 4,090 | 0.167 | 0.46 | 92.16% | 4,403 |
| drawn | 4230036 | 33 | kept | 259 of 260 | 0 | 274 | 1,549 | 0.078 | 0.51 | 97.67% | 166 |
| drawn | 5287648 | 33 | kept | 254 of 260 | 0 | 913 | 7,240 | 0.091 | 0.45 | 99.24% | 4,096 |
| drawn | 6351144 | 33 | **broke M2** | 262 of 267 | 0 | 740 | 2,694 | 0.113 | 0.76 | 94.10% | 3,482 |
| drawn | 7946815 | 33 | kept | 373 of 380 | 0 | 1,166 | 3,496 | 0.098 | 0.66 | 97.96% | 320 |
| drawn | 8704085 | 33 | kept | 349 of 350 | 0 | 1,976 | 2,370 | 0.107 | 0.27 | 99.77% | 499 |
| drawn | 8968335 | 33 | **broke L1 M2** † | 636 of 780 | 137 | 2,000 | 8,754 | 0.181 | 0.45 | 97.65% | 3,584 |

## Known faults

These break [promises](../docs/promises.md), and have no fix yet.

- **A vote with a winner can be saved as undecided (T1),** which means "do not act". That happened to 13 tallies above, all in runs that filled the CPU at times. No run saved a wrong winner.
- **Owed rounds are missed (L1)** under attack at full size, above all in the attack's first period, and on links of 2 Mbit/s. `scenarios/drawn/unsolved` keeps three small cases.
- **With far too little CPU, hardly any round is saved,** as in `wide-growth`, and in `tidewater` on 48 cores. [Leaving slots out](admission.md) does not yet make that proportional. Slow hosts, as in `field-hardware`, lose nearly all rounds under attack.
- **Messages expire although a path had room (M2),** in bursts on thin links and after a stall. Just after a partition heals, a host can also refuse a few messages of a light flow as if its path were full.

# Figures of version 1

These figures are of version 1, which was released as commit 6679ffd. Each section names the commit that it measured. Goals are those of that time, and several
are stricter now. Links into the manual lead to today's pages. [Performance](../docs/performance.md) has today's figures, and
[against version 1](against-version-1.md) has both on one machine.

The tables include the runs that missed their goals. The goals are the `[expect]` lines of the
[scenarios](../scenarios/README.md), and [lab results](../scenarios/results.md) defines each figure. Exit status 0 means that every promise
and goal held, 3 that every promise held but a goal was missed, and 1 that a promise was broken. Misses are in **bold**.

Every host is a real process, built with Go 1.26.8. Hosts, agents and emulated links share the machines' cores, so times include waiting for one.
"One machine" is a 32-core AMD EPYC virtual machine with an ext4 disk. Another of that kind took 1.7 times the CPU for the same work, so compare only within a table.

```sh
go build -o bin/ ./cmd/qmesh-lab
bin/qmesh-lab run scenarios/NAME.toml --out out
```

## On separate machines

Fifty virtual machines of 8 AMD EPYC cores, or 16 where a row says 128 cores, run as [the lab's manual](../docs/dev/lab.md#several-machines) shows.
A link between two machines costs about 1 ms more. No machine waited over 0.1% of the time for its physical cores; where machines did wait, rounds were much slower.
Each row is one run, at commit f55750b.

| Scenario | Exit | Owed rounds missed | Tally p50 / p99 ms | Goal for p99 | Close votes, p99 ms | Core a host | Slowest proof's spread, ms |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `tidewater` | 0 | 0 of 2,400 | 247 / 302 | 400 | | 0.074 | |
| the same for 40 s, and one machine loses power | 0 | 0 of 800 | 254 / 338 | 400 | 1,384 | 0.079 | |
| the same for 30 s, on 128 cores | 3 | 0 of 600 | 558 / **808** | 400 | | 0.071 | |
| `tidewater-regional`, on 128 cores | 3 | 0 of 2,400 | 93 / **171** | 150 | | 0.039 | |
| `thirty-quarantined` | 0 | 0 of 797 | 253 / 353 | 700 | 401 | 0.077 | 98 |
| `thirty-central` | 0 | 0 of 660 | 404 / 736 | 1,200 | 1,625 | 0.117 | 100 |
| the same, with seed 2 | 0 | 0 of 647 | 429 / 749 | 1,200 | 1,657 | 0.120 | 117 |
| the same, with `share = 0.8` for the droppers | **1** | **6 of 649** | 471 / **1,679** | 1,200 | 2,000 | 0.142 | 115 |
| `fifty-colluders` | 0 | 0 of 793 | 375 / 607 | 1,000 | 1,461 | 0.170 | 170 |
| `growth`, 1,951 hosts | 0 | 0 of 1,919 | 78 / 269 | 400 | 312 | 0.043 | 361 |

| Scenario | Messages | Message p99 ms | Busiest host, cores | MiB a host, p50 / most | Audits' share of CPU / bytes |
| --- | --- | --: | --: | --: | --: |
| `tidewater` | all 120,285,375 delivered | 176 | 0.24 | 49 / 77 | 1.2% / 1.6% |
| `tidewater-regional` | the same | 176 | 0.20 | 47 / 68 | 1.7% / 1.4% |
| `growth`, with 70 hosts quarantined | 96% delivered; the rest refused or undeliverable | 176 | 0.25 | 61 / 97 | 1.8% / 1.3% |

After the random thirty, the busiest relay carried 1.09 times its earlier load, and after the central thirty about 5 times. No run stranded a host.
The records of `tidewater` take 27 MB, and those of `growth` 33 MB.

- **`tidewater-regional`** misses by 21 ms. Its links account for 20 ms a round trip, or 60 ms a round. The rest is work and waiting for a core, since all 40 rounds open at once, with 50 hosts to a machine.
  A profile of ten hosts has no peak to remove: system calls take 20%, Ed25519 checks 9%, BLS 8%, allocation 8% and the scheduler 6%.
- **Central relays that drop only some replies** break L1 in the first two periods of the attack. Their lucky passes [mislead the search for honest routes](../docs/dev/replies.md#limits), on paths
  where a round trip takes 150 ms. Five of the six rounds opened in the first period. Each ended late or failed, and none was wrong.
- **What grows with the mesh** is memory, mostly for each host's announcement, and not CPU. [Growth](growth.md) takes the simulator to 8,387 hosts.

## Beside CometBFT

One decision every 2 s among 118 voters, on the `grid118` graph with no link delay. Both systems were pinned to the same
12 cores of one machine and ran in turn, while the [half-hour run](#half-an-hour) used 8 others. A run has 25 decisions, so p99 is the slowest. Commit f55750b.

```sh
taskset -c 0-11 bin/qmesh-lab run scenarios/versus-cometbft.toml --out out
```

| System | Run | Exit | p50 ms | p99 ms | CPU-ms a decision | MB a decision | MiB a host |
| --- | --: | --: | --: | --: | --: | --: | --: |
| qmesh | 1 | 0 | 38 | 46 | 883 | 2.99 | 29 |
| qmesh | 2 | 0 | 38 | 47 | 887 | 2.87 | 29 |
| qmesh | 3 | 0 | 40 | 44 | 915 | 2.99 | 29 |
| goal | | | | 100 | 1,100 | 4.4 | |
| CometBFT v0.40.1 | 1 | | 291 | 369 | 9,693 | 40.3 | 65 |
| CometBFT v0.40.1 | 2 | | 311 | 357 | 9,941 | 40.7 | 65 |
| CometBFT v0.40.1 | 3 | | 291 | 346 | 9,567 | 40.4 | 65 |

| CometBFT over qmesh | Run 1 | Run 2 | Run 3 | Goal |
| --- | --: | --: | --: | --: |
| p99 | 8.0 | 7.6 | 7.8 | 4 |
| CPU | 11.0 | 11.2 | 10.5 | 10 |
| Bytes | 13.5 | 14.2 | 13.5 | 10 |

The scenario's fixed goals come from CometBFT runs on a 2.3 GHz Intel Xeon. On a slower machine than ours, qmesh misses the one for CPU in every run, and the
one for p99 in one of three: see [the baseline](baseline.md). A third of its CPU is BLS, which each of the 118 hosts needs to sign three times and check the tally once.

The two jobs are alike, and not the same:

| | qmesh | CometBFT |
| --- | --- | --- |
| A decision | One round: 118 agents get a motion and vote, and a quorum certifies and syncs the tally | One 128-byte transaction, with no agents' votes. It costs two blocks, since an empty one follows to sign the new state |
| Time | From the scheduled opening until the proposer has the saved tally. The last voter had it after 58 to 64 ms at p50 | One `broadcast_tx_commit` call to a random validator, which covers the first block |
| CPU | All hosts over the whole period, with their logs and audits. The agents are left out, and took 44 ms more | All validators over the whole period. About 4,000 ms of it is spent even when idle |
| Bytes | All that hosts write to links, with TLS, and without TCP or IP headers or acknowledgements | The loopback counter, which has those too, and the one call. This flatters qmesh's ratio |
| Disk | ext4, with real syncs | tmpfs, where syncs are free |
| Memory | The median host's peak | The mean, at the end |

CometBFT's harness is not in this repository. It ran 118 validators from `cometbft testnet` in a private network namespace,
with the graph's links as persistent peers and no peer exchange. Each had the built-in kvstore application, Ed25519, goleveldb and
`GOMAXPROCS=2`. It was tuned for latency: no empty blocks on a timer, `timeout_commit` 0 and skipped,
`peer_gossip_sleep_duration` 10 ms, `flush_throttle_timeout` 1 ms, no indexer, and only errors logged. Two decisions warmed it up.

## 800 hosts on one machine

In `first-rounds`, 12,000 agents vote in 40 regional electorates of 40 hosts, all at the same instant, and two intruders are caught. This and the next three sections are of commit 4bad5f2.

| Seed | Exit | Rounds saved | p50 ms | p99 ms | Core a host | MiB a host, p50 / most | Slower proof: found / spread, ms |
| --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | 0 | 600 of 600 | 211 | 333 | 0.0071 | 38 / 51 | 2,104 / 187 |
| 2 | 0 | 600 of 600 | 206 | 334 | 0.0069 | 38 / 49 | 85 / 125 |
| 3 | 0 | 600 of 600 | 235 | 364 | 0.0079 | 38 / 50 | 324 / 128 |

A period takes about 11 s of CPU, which is 0.35 s of the whole machine.

## The full message load

In `message-load`, 300 hosts each log 5,000 messages a second, while 15 authorities vote. The lab's agents take another 3 cores.

| Seed | Exit | Message p50 / p99 ms | Core a host | µs a logged message | Audits' share of CPU / bytes | Tally p50 / p99 ms | MiB a host, p50 / most |
| --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | 0 | 93 / 179 | 0.047 | 9.5 | 2.1% / 1.5% | 118 / 193 | 43 / 55 |
| 2 | 0 | 94 / 179 | 0.041 | 8.1 | 2.1% / 1.5% | 93 / 145 | 43 / 55 |
| 3 | 0 | 93 / 176 | 0.046 | 9.2 | 2.1% / 1.5% | 111 / 170 | 44 / 55 |
| goal | | p99 250 | 0.06 | 12 | 10% / 10% | | |

Each run delivered all its 11.4 to 11.5 million messages and saved all 225 rounds. The cost of a message is all of a host's CPU, voting included, over its rate.

## Under attack

Each scenario has message traffic as well as rounds, and ran with seeds 1, 2 and 3. No run missed an owed round or broke another promise.

| Scenario | Exit | Tally p99 ms | Goal | Message p99 ms | Longest stall, ms | Undeliverable |
| --- | --- | --- | --: | --- | --- | --- |
| `silent-relays`: 300 hosts; 10 relays drop and 4 delay | 0, 0, 0 | 470, 450, 509 | 1,200 | 1,587, 166, 794 | 787, 843, 1,419 | 11,301, 0, 4,314 |
| `slow-links`: 118 hosts on 3 Mbit/s links; 4 flood and 2 equivocate | 0, 0, 0 | 1,374, 1,230, 1,372 | none | 384, 1,101, 794 | 1,539, 1,589, 1,132 | 9, 13, 18 |
| `rings`: 195 hosts, 50 hops across; 8 relays drop | 0, **3**, 0 | 1,015, 777, 900 | 1,500 | 314, 269, 307 | 2,313, 1,261, 1,789 | 0, 0, 393 |

The three offer about 1,130,000, 138,000 and 157,000 messages. A stall is the longest time that a flow with a healthy path delivered nothing. No undeliverable
message had had such a path for 5 s. With seed 2, the droppers cut the rings so that only 39% of rounds were owed, and the scenario expects half.

## Too few cores

When CPU is short, [messages give way to rounds](../docs/dev/relay.md#overload). That goes only so far. These are runs of `message-load` for 14 s under `taskset`, one each:

| Cores | Exit | Rounds saved in time, of 105 | Tally p99 ms | Message p99 ms | µs a logged message | Undecided, though there was a winner |
| --: | --: | --: | --: | --: | --: | --: |
| 12 | 3 | 105 | 486 | **461** | 6.1 | 0 |
| 9 | **1** | 105 | 665 | **717** | 4.8 | **1** |
| 7 | **1** | **32** | | **12,902** | | **1** |
| 5 | **1** | **10** | | **24,166** | | **4** |

Every message arrived, and no tally had a wrong winner. Tallies are undecided when [votes reach their hosts too late](../spec/limits.md#handovers).

`tidewater` needs about 60 cores for its hosts and 7 to 13 for its agents. On 32 in all, **none of 200 rounds was saved**, 37 slots stayed overdue, and 4.6 million of 10 million
messages had been neither delivered nor reported when the run ended. In that profile, taking in frames is 54% of the CPU, and half of that is checking signatures.

## Half an hour

30 hosts at the full message rate, on 8 cores of one machine. Commit f55750b.

```sh
bin/qmesh-lab run scenarios/soak.toml --out out --log-budget 32
```

The run exited 0, with all 5,400 rounds saved and all 74,030,163 messages delivered. Sampled each minute, no log passed its 32 MiB.

| Minute | 5 | 10 | 20 | 30 |
| --- | --: | --: | --: | --: |
| Anonymous memory, median / largest host, MiB | 18 / 31 | 19 / 32 | 19 / 32 | 19 / 33 |
| With mapped files, which include the store of tallies | 39 / 52 | 40 / 53 | 41 / 55 | 42 / 56 |

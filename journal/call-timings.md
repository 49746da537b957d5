# The time of each call and command at d387fec

These are timings of the first release, on real processes. They are kept for comparison, and do not describe later commits.
The benchmarks checked each answer, took about five minutes, and needed 20 GiB of memory:

```sh
go test ./e2e -run none -bench . -benchtime 5x -timeout 20m   # or -bench Calls/small, Messages, Offline/large/plan, ...
```

Figures are milliseconds, the median of 5, at commit d387fec. They come from a 32-core AMD EPYC virtual machine with Go 1.26.8 and
an ext4 disk, which other work kept busy at a load average of 14 to over 100. A figure can
differ by a factor of two or three between runs. A call is JSON on a new connection, and a stream is opened with the generated Go client. A command's time includes starting its process.

## Rounds and watching

Small is 4 hosts with an agent each, and an empty motion. Large is 300 hosts and 3,000 agents, and a motion with 16
options and a 2,900-byte body. Slots last 500 ms, and each mesh holds 20 rounds.

| Call | Small | Large |
| --- | --: | --: |
| `Describe` | 0.4 | 0.3 |
| `Propose`, at the start of a slot | 1.0 | 1.1 |
| the Go library's `Decide`: a whole round | 9.3 | 90 |
| `Vote`, in an open round | 1.1 | 0.7 |
| `Session`: one vote, or 4,096 repeats of it in a batch | 1.0 | 14 |
| `Poll`: 20 results with evidence | 1.2 | 2.4 |
| `Follow`: the same | 0.6 | 1.2 |
| `GetResult` | 0.3 | 0.4 |
| `ListSlots` | 0.6 | 2.1 |
| `Export` | 0.3 | 9.3 |
| `Ready` | 0.2 | 0.4 |
| `Counters` | 0.3 | 0.4 |
| `Status` | 0.6 | 2.4 |
| `Hosts` | 0.3 | 1.0 |
| `Why` | 0.6 | 3.5 |
| `Route` | 0.3 | 0.8 |
| `InstallManifest`, until this host has it | 2.7 | 14 |
| `Prune` of one outcome | 1.3 | 2.5 |
| `ReportProof` of a forked log; all but the first are repeats | 1.0 | 0.9 |
| `GET /metrics` | 1.3 | 3.3 |
| `GET /readyz` | 0.3 | 0.4 |

| Command | Small | Large |
| --- | --: | --: |
| `qmesh run`: a restart, until the API answers | 26 | 27 |
| `qmesh run`: until it can vote, from the start of a slot, which it must sit out | 500 | 499 |
| `qmesh credential` | 5.4 | 25 |
| `qmesh status` | 6.9 | 15 |
| `qmesh rounds` | 7.8 | 10 |
| `qmesh hosts` | 7.8 | 9.0 |
| `qmesh why --votes` | 7.9 | 38 |
| `qmesh route` | 6.4 | 8.8 |
| `qmesh console`, until it prints its address | 16 | 8.1 |
| `qmesh propose`: a whole round | 18 | 109 |
| `qmesh vote`, in an open round | 9.9 | 20 |
| `qmesh export` | 7.5 | 30 |
| `qmesh verify` of a tally | 8.4 | 53 |
| `qmesh archive` of 20 rounds | 12 | 44 |
| `qmesh verify` of that archive | 15 | 60 |
| `qmesh prune` of one outcome, with an archive of about 60 | 40 | 79 |
| `qmesh manifest publish` | 13 | 77 |

## Messages and logs

Between two hosts five hops apart, on an otherwise idle `grid30`. A call takes at most 4,096 messages, so only the commands carry 10,000.

| Messages | One of 16 bytes | 4,096 or 10,000 of 128 bytes | One of 1 MiB |
| --- | --: | --: | --: |
| `Send`, until queued | 1.1 | 7.3 | 10 |
| `GetReceipts` | 0.6 | 0.7 | 0.6 |
| `Receive`, with the messages waiting | 0.7 | 5.2 | 8.7 |
| `Confirm` | 1.1 | 1.0 | 1.1 |
| `Exchange`, until consumed | 168 | 518 | 811 |
| `qmesh send`, until consumed | 167 | 630 | 736 |
| `qmesh listen --count`, with the messages waiting | 8.8 | 44 | 24 |

Most of the time until a message is consumed is [pacing](../docs/dev/relay.md#what-goes-first): a packet that does not fill a frame, such as an acknowledgement,
can wait 33 ms at each of these hops. A channel has at most 256 KiB on its way, so 1 MiB waits for several round trips.

| Logs | A few seconds old | 16 MiB |
| --- | --: | --: |
| `qmesh log` | 7.4 | 619 |
| `qmesh audit` | 515 | 5,042 |
| `ReadLog`: the first page, of up to 128 KiB | 103 | 33 |

The large log is the host's own blocks, repeated. A host serves audits at 5 MB/s at most, so a full log of 2 GiB takes over 7 minutes.
A page too short to fill a frame waits up to 100 ms at each hop.

## Offline

Small is `grid30` and large is `grid8387`. Each host has one agent and enrols one seat, and each authority has up to 300 agents.
The manifest is the network's first.

| Command | Small | Large |
| --- | --: | --: |
| `qmesh --version`: a process and nothing more | 6.7 | 7.7 |
| `qmesh keygen` | 11 | 12 |
| `qmesh enrol`, with 1 seat or 32 | 11 | 32 |
| `qmesh plan` | 14 | 885 |
| `qmesh init`; large is `grid1951`, since its one electorate takes at most 4,096 agents | 55 | 769 |
| `qmesh manifest draft` | 32 | 1,107 |
| `qmesh manifest sign` | 29 | 754 |
| `qmesh manifest verify` | 20 | 561 |
| `qmesh manifest install` | 14 | 44 |
| `qmesh manifest show` | 11 | 72 |
| `qmesh manifest diff`, of a manifest and its draft | 8.4 | 112 |

`draft`, `sign` and `verify` check each new seat key's proof of possession, which takes about 1 ms of CPU, on all cores.

## Version 7, on five busy cores

The same benchmarks, on an Intel Xeon. The large voting mesh does not fit there. Calls through JSON on the small one took 0.3 to 3.4 ms, but for `Prune` at 11. These stood out:

| | Then | Now | |
| --- | --: | --: | --- |
| `qmesh audit` of 16 MiB | 5,042 | 21,356 | The worst gap. It takes 3,613 since [CM1](bugs/CM1-a-long-audit-stalled.md) |
| `qmesh plan`, large | 885 | 7,382 | Not looked into. It had 32 cores then |
| `qmesh manifest draft`, `sign` and `verify`, large | 561 to 1,107 | 2,362 to 3,013 | They check 8,387 keys on all cores |

**`qmesh propose` on the large mesh** took 248 ms on 32 idle cores, where the library's `Decide` took 171. The command itself opens its round 17 to 20 ms after its start, half of which any command takes.
It used to fetch the manifest from its host during the round, and now takes the one in the folder. That cut its CPU from 38 to 23 ms, and its start not at all. We have no pair of runs for the whole command.
On 48 hosts the gap is 19 ms. There a saved tally took 2 to 25 ms to reach the proposer, while all voters checked it on the same cores. We guess that this is the rest of the large gap too.
Putting off the collector saved 4 ms of CPU and no time, and was not kept.

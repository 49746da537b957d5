# What may a peer's packet cost, and change?

**Problem.** XQ1 to XQ7 each broke one of two rules. A peer's packet must spend only that peer's share. And nothing unverified may change lasting state, end a poll or steer the budget.

Each port's entry point was read against them. The functions behind those of history, mail, claims and upgrades were not read again.
A flood is signed by its origin. A routed packet's origin is only its relays' word, which two colluders can forge.

| Handler | Packets | Bound on a peer | Checked before it counts |
| --- | --- | --- | --- |
| `link` | hellos, manifests | 64 greetings, and 1 MiB for a stranger's manifest | TLS, the operator's signature, and the host's own on a reminder. A clock holds back only its own link |
| `relay` | frames, floods | checks for each link, and floods for each origin and class | the frame's signature, and each run's inclusion proof |
| `junction` | parcels | waiting bytes for each way, which forgeries mute | each bundle's signature |
| `route` | searches, answers | answers have their own allowance, shared among askers | nothing, but a trail is only a hint |
| `gather` | calls, replies | held calls for each caller | a call's flood, and a reply's MAC or flood |
| `round` | notices, claims | waiting records for each sender, and a charge for a false one | a record's certificate |
| `history` | requests, answers, marks, bulletins | an allowance for each peer | an answer needs the asker's id. Marks and bulletins must be flooded |
| `gossip` | proofs, announcements, twin alarms, summaries | neighbours only, and one summary each | proofs and alarms at once, and announcements [when they matter](incarnations.md) |
| `quarantine` | questions for proofs, and their answers | `core.Shares`, and one check for each question asked | a signature on the question's hash |
| `witness` | heads, checkpoints, challenges, fetches | packets for each inlet, and bytes and places for each asker | a header's signature, before it is kept or reported |
| `watch` | heartbeats, reports, summaries, the time | one report for each host, and `core.Shares` | the flood, or a signature on the nonce. Summaries only from openers |
| `channel` | messages | one channel for each host | the seal |
| `lives`, `escrow` | copies for a neighbour | neighbours only, and one copy each | the link |
| `upgrade` | words, questions, answers | words from neighbours only, and questions by flood | the link, or the flood |

## The leads that were left

| Lead | Result |
| --- | --- |
| Questions share one allowance for each link | True: [XQ14](bugs/XQ14-one-asker-takes-a-links-answers.md) |
| XQ1 on messages | The test of [XQ1](bugs/XQ1-searches-silence-an-opener.md) uses that class |
| Many searchers silence a busy host | True: [XQ10](bugs/XQ10-colluders-silence-searches.md) |
| The budget counts unverified records | True: [XQ15](bugs/XQ15-false-record-steers-the-budget.md) |
| A window of spans has no bound | True: [XQ12](bugs/XQ12-broken-chains-fill-the-window.md) |
| Waiting parcels keep their frames | Mended with [XQ7](bugs/XQ7-parcels-stall-a-junction.md) |
| `qmesh audit` of a liar does not end | True: [EA1](bugs/EA1-liar-stalls-its-audit.md) |
| A log lists invented packets | Mended with [XQ9](bugs/XQ9-changed-votes-leave-no-proof.md) |
| Large ballots make no proof | True: [XQ13](bugs/XQ13-large-ballots-make-no-proof.md) |

The intruder has XQ1, XQ2, XQ6 and XQ9 as forms of its older attacks, chosen by `only`. New actions would have changed what each seed of `qmesh-lab draw` means.
One schedule in seven ends with one of them (`schedule/siege.go`), and each has a planted bug.

## At full size

Each ran once with 800 hosts under `--dilate`, on 20 cores that much other work shared. The first build had none of XQ12 to XQ15, and the second lacked XQ15.

| Scenario | Slowed | Culprits proved; honest hosts | Slowest proof; its spread | Owed rounds missed | Median round | Waits for a core, to work |
| --- | --: | --- | --- | --- | --- | --: |
| `fifty-colluders` | 32 | 25 of 25; 0 | 69 ms; 275 ms | 0 of 792 | 441 ms | 0.85 |
| `thirty-quarantined` | 18 | 30 of 30; 0 | 140 ms; 197 ms | 2 of 797 | 629 ms | 3.3 |

Both missed their goal for the 99th percentile, with 755 and 1,884 ms. The two misses were of one slot, 24 s after the proofs, and were saved 142 and 172 ms late.
The machine's load was over 500 at about that time, which points to a lack of CPU. They were not traced hop by hop.

## What the fixes cost

`half-droppers` ran with 800 hosts and `--dilate 11` on 32 cores that had no other work, old and new in turn. It had a warm-up of 4 s, lasted 10 s, and its droppers began at 2 s.
The new build has every fix since version 5, so **no fix has a figure of its own here.** No run missed an owed round or a message.

| Build | Saved of 200; late; failed | Round, ms: median; p99 | Core a host; busiest | kB a second to disk | The machine's worst period |
| --- | --- | --- | --- | --: | --: |
| e7738002 | 182; 5; 13 | 681; 1,184 | 0.188; 0.77 | 392 | 0.56 |
| e1ac3723 | 180; 2; 18 | 721; 1,230 | 0.217; 0.83 | 564 | 0.72 |
| e7738002 | 181; 5; 14 | 678; 1,177 | 0.188; 0.71 | 390 | 0.57 |
| e1ac3723 | 185; 3; 12 | 692; 1,254 | 0.204; 0.82 | 537 | 0.64 |
| e7738002 | 178; 9; 13 | 689; 1,179 | 0.179; 0.71 | 386 | 0.50 |
| e1ac3723 | 178; 8; 14 | 851; 1,245 | 0.236; 0.91 | 556 | 0.75 |

By the medians, a host uses 15% more CPU and writes 43% more, and a round takes 6% longer. The new build's runs were over the 0.6 that the lab advises.
In the last, the virtual cores also waited 412 s for real ones, against 15 to 31 s in the others.

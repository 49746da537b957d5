# The outside check of version 7

**Problem.** Version 7 changed rounds, floods, relaying and status, and those who made the changes had written their tests.

A model that wrote none of that code listed the promises that had changed. It then recorded what clients sent and got while real hosts failed under load, and judged the record.
The checker is that of [version 5](outside-check-5.md) and 6. It reads manifests, tallies and proofs from `spec/` alone. Code was read only to trace and fix breaches.

**Result.** Of 36 random runs, 27 held every check. None lost a tally, gave a slot two outcomes, quarantined an honest host, or repeated or reordered a message.
One lost 15 acknowledged messages to two lost disks, which is [WA2](bugs/WA2-both-disks-take-a-message.md). `status` twice gave too high a spare, and both causes are fixed.

## The promises that changed since d3151040

The brief's are the same. The ids with a V are new checks.

| Change | Promise | Checked |
| --- | --- | --- |
| Stronger | Hosts that are not quarantined give a tally's verdict by themselves. Each voter goes by the proofs that it holds | V-04: 37 tallies that counted a culprit. No intruding opener tried to force one |
| New | No tally was saved in a slot that a quorum's testimony leaves clear | V-01: 28,644 statements, and 44,408 cases of a saved slot |
| New | An agent's proposals are saved in order, and a retry that was passed gets `aborted` | V-02: 7,516 proposals, 15 saved retries and 393 refusals |
| New | `suspects` confirms no host that only stopped or was cut off | V-03: 287 listings, of which those under steady loss cannot fail. That it finds a dropper is not checked |
| New | A false docket or parcel leaves a proof | The proofs that came were verified |
| New | A round that is endorsed by its deadline is finished within 1 s more, and marked `late` | Only the mark |
| New | Manifests hold rates and delays, and routes and pacing go by them | Read, and declared in four runs |
| New | A thin backup rests, an idle spur uses under 1 GB a month, and `--avoid` routes round a host | no |
| New | A round's traffic keeps to its region, and large meshes limit floods | no: 25 hosts at most |
| New | Three round trips but with 3f+1 voting hosts. A dead relay is passed in 50 ms | no |
| New | No close without its guards and the voters' word. Stand-down, `open`, `close`, `--except`, `qmesh orders`, and the dispatcher's limit | no: there are no gateways |
| New | The switch from version 6, and the way back | no |
| Weaker | A conviction can fail a round that needs the culprit | allowed for, as before |
| Weaker | An old disk is borne beside liars that are under a third of the *hosts* | no |
| Weaker | A relay that changes a call is convicted up to 250 ms later, or 1 s on a thin line | that it is convicted |
| Weaker | A recovered host refuses its agents until every neighbour has answered, or all credentials are replaced | two probes |
| Weaker | The first look at a host's status takes up to 4 s | no |

## Breaches

| Seed | What happened | Whose |
| --- | --- | --- |
| 7109 | A dead host read well after its readmission, and counted in the spare | fixed: [OC1](bugs/OC1-dead-host-reads-well-with-a-new-key.md) |
| 7119 | A host that had been cut off counted two dead voters in the spare | fixed: [OC2](bugs/OC2-rejoined-host-counts-dead-voters.md) |
| 7109 | Four hosts read 14 unused slots as `catching up` at the end | not traced: [OC3](bugs/OC3-unused-slots-stay-catching-up.md) |
| 7118 | 15 acknowledged messages left no gap. Their two hosts lost their disks 4 s apart, under overload | listed: WA2 |
| 7112 | Of four voters, one was rebuilt and later restored, among four blackouts. 85 rounds stayed overdue, and the restored host was slow to catch up. Undated ids were refused, and `status` rightly said that tallies were unconfirmed | listed: [KH4](bugs/KH4-open-slot-stops-pruning.md), [K29](bugs/K29-id-with-no-date-waits.md) |
| 7112 | One of those rounds was saved 130 s after it opened, and 95 s after the last voter was back. That was after the final listing, so it counted as a tally that no host gave | why so late is not traced |
| 7106, 7130 | Two undated ids failed beside a wiped voter and one that had just started. A dated one waited at a handover | listed: K29 |
| 7106 | On full lines, a round failed at a handover, and two messages of 30 KB with 3 s to live expired. The run declared for each link the rate that a host's links shared | fits [KL1](bugs/KL1-slow-steps.md) and [KL2](bugs/KL2-messages-refused-with-room.md) |
| 7109, 7112, 7130 | Seven rounds failed or needed a closer. In five, the motion reached the first agent 0.2 to 0.6 s late, or none at all | five fit stalls of the shared machine, and two are not traced |
| 7133 | An opener waited 3.9 s for a slot, where 2.8 are promised. The cores were full, and a neighbour's disk hung | not traced |
| 7112, 7119, 7130 | 43 times a follower got a tally over 3 s late, and in those that were printed up to 7.5 s | not traced: fits [KH10](bugs/KH10-slow-refill-and-reads.md) |
| 7113 | `status` said that voting may have stopped, while one round was indeed overdue | the checker's |
| 7118 | Thousands of messages never arrived, since the run ended while a slow receiver was still taking them | the checker's |
| 7124 | An actuator got no orders, since it kept its credential when its host was rebuilt | the checker's |

## Runs

Six cores of a shared machine, mostly with three runs at once. Each seed was judged once. The fixed build has OC1 and OC2 mended. With disks, a kill is mostly a power cut, and disks fill or hang.

| Build | Part | Seed | Also had | Faults | Tallies | Messages | Busy | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first | `post` | 7101 | disks | 54 |  | 11,204 | 72% | held |
| first | `skew` | 7102 | disks | 56 | 458 | 28,287 | 74% | held |
| first | `churn` | 7103 |  | 71 | 160 | 20,847 | 73% | held |
| first | `storm` | 7104 |  | 45 | 157 | 153,705 | 70% | held |
| first | `chaos` | 7105 |  | 42 | 235 | 36,176 | 70% | held |
| first | `skew` | 7106 | 3 Mbit/s, declared | 50 | 545 | 31,993 | 72% | three rounds and two messages missed |
| first | `churn` | 7107 | 1% loss | 58 | 144 | 19,123 | 69% | held |
| first | `post` | 7108 | disks, rough, new keys, moves | 101 |  | 6,302 | 65% | held |
| first | `skew` | 7109 | disks, intruders, revocations | 58 | 538 | 26,853 | 63% | OC1; OC3; two rounds in a stall |
| first | `churn` | 7110 | rough | 81 | 94 | 11,476 | 62% | held |
| first | `storm` | 7111 | rough, 1% loss | 77 | 95 | 124,945 | 64% | held |
| first | `skew` | 7112 | disks, four voters, rough | 66 | 360 | 34,023 | 75% | stranded slots, and all that follows |
| first | `skew` | 7113 | disks, streams, 2 Mbit/s, 1% loss | 55 | 469 | 32,800 | 73% | the checker's: a true doubt |
| first | `post` | 7114 | disks, 1 Mbit/s, declared, 2% loss | 65 |  | 11,878 | 82% | held |
| first | `chaos` | 7115 | rough | 141 | 241 | 39,624 | 76% | held |
| first | `skew` | 7116 | disks, intruders, hosts that leave | 66 | 519 | 31,808 | 72% | held |
| first | `churn` | 7117 | 2 Mbit/s, declared, waiting handovers | 50 | 156 | 22,071 | 73% | held |
| first | `post` | 7118 | disks, one very busy receiver | 67 |  | 74,906 | 60% | the checker's: it ended early. WA2 |
| first | `skew` | 7119 | disks, rough | 82 | 372 | 29,022 | 69% | OC2; one late follower |
| first | `skew` | 7120 | disks, four voters | 55 | 735 | 30,484 | 73% | held |
| first | `storm` | 7121 | ten times the agents and payloads | 48 | 159 | 98,818 | 88% | held |
| first | `skew` | 7122 | forged dockets, cheats that expose themselves | 47 | 581 | 26,277 | 83% | held |
| first | `post` | 7118 | as before with this seed, with the end mended | 61 |  | 65,767 | 77% | held |
| first | `skew` | 7124 | disks, nine attacks | 73 | 542 | 30,983 | 56% | the checker's: an old credential |
| fixed | `skew` | 7126 | disks, rough, 5 Mbit/s, 0.5% loss | 81 | 362 | 27,609 | 79% | held |
| fixed | `churn` | 7128 | rough, waiting handovers | 114 | 108 | 27,737 | 56% | held |
| fixed | `post` | 7129 | disks, new keys, moves, 1% loss | 120 |  | 15,269 | 60% | held |
| fixed | `skew` | 7130 | disks, four voters, rough | 65 | 402 | 30,473 | 75% | K29; a round in a stall; one late follower |
| fixed | `chaos` | 7132 | 4 Mbit/s, declared as 1, 0.5% loss | 42 | 259 | 34,629 | 90% | held |
| fixed | `skew` | 7109 | as before with this seed, to find OC3 again | 67 | 501 | 25,814 | 88% | held |
| fixed | `skew` | 7133 | disks, streams, intruders, hosts that leave | 104 | 671 | 39,477 | 89% | one late turn |
| fixed | `chaos` | 7140 |  | 43 | 238 | 44,282 | 84% | held |
| fixed | `skew` | 7140 | disks | 62 | 378 | 27,494 | 83% | held |
| fixed | `churn` | 7140 |  | 51 | 146 | 22,614 | 84% | held |
| fixed | `storm` | 7140 |  | 51 | 164 | 143,646 | 91% | held |
| fixed | `post` | 7140 | disks | 75 |  | 12,519 | 89% | held |
| | | | 36 runs | 2,444 | 9,789 | 1,450,935 | | 27 held |

Three starts failed in the checker, before it could read format 4.

### Probes

| Build | Probes | Seed | Busy | Result |
| --- | --- | --- | --- | --- |
| first | all light ones | 7123 | 87% | 108 of 112 checks. OC1, and `restart-one-down`. One silent round of `amounts`. `all-old-disks` met the recovered host's wait |
| fixed | the same | 7125 | 81% | 109 of 112. `restart-one-down`. `queue` stalled before it sent its urgent proposals. `amounts` made a wrong demand |
| fixed | the same | 7131 | 87% | 103 of 107, and five could not be set up. The probes' own process stalled for up to 4.7 s |
| fixed | the same | 7141 | 94% | 77 of 84, and 18 could not be set up, for lack of a first round. Other jobs had filled the cores |
| version 6 | the same, as a control | 7141 | 80% | 110 of 112. OC1, and `restart-one-down` |
| fixed | the same, once the cores were free | 7141 | 30% | 111 of 112. `restart-one-down` |
| fixed | `flood-small`, `flood-large`, `flood-thin`, `light-beside-files-unshaped` | 7127 | 92% | held |
| fixed | `flood-starved`, `flood-thin-long`, and that last one | 7134 | 98% | 9 of 23 slots were decided in time, in each of the two |
| version 6, then fixed | those two, as a control | 7134 | 94, 92% | 11 and 22 of 23; then 23 and 23 |
| fixed | `flood-rounds`, `many-agents` | 7135 | 97% | The first round after the overload took 25 s, where 15 are allowed: compare [FR2](bugs/FR2-no-recovery-after-a-stall.md) |
| version 6, then fixed | `flood-rounds`, as a control | 7135 | 97% | 0.8 s; then 0.1 s |

Six more runs of one to four probes served to trace OC1, OC3 and the recovered host's wait, three of them on version 6.

`restart-one-down` always fails on undated ids beside a dead voter, as in version 6: K29. The silent rounds explain [K30](bugs/K30-agents-were-silent-for-no-known-reason.md).
The wrong demand was that two liars cannot *lower* an amount while two more voters are dead. The verdict was that of `spec/rounds.md`.

## Changes to the checker

No check was dropped or loosened. The changes come to 33 KB, so they are not kept as a patch.

| Change | Why |
| --- | --- |
| It reads the lines and the avoided hosts of format 4, proofs of kinds 14 and 15, and testimony | New formats. `spec/block.md` leaves open whether a bundle's hash takes the replies' length, so a bundle that verifies either way counts as genuine |
| V-01 to V-04. Clients challenge the voters, ask for suspects, and retry their own ids | New promises |
| Every part can have thin lines, declared rates and steady loss, which excuse nothing. `skew` takes a list of attacks | More faults |
| Two probes replace all credentials of a host that they recover beside a dead neighbour | `docs/backup.md` now asks for that. Without it the host refused even a read |
| `post` waits until deliveries cease. An actuator is restarted when its host is rebuilt | Its own mistakes |
| Three probes for OC1 and OC3, and timings in `amounts` | Tracing |

## Not covered

- Gateways, dispatchers, upgrades, forced handovers, branches and wrong clocks.
- More than 25 hosts, so neither regions nor the brief's three failures at scale.
- Links with long delays, in any of the random runs.

## Fresh schedules

The first 62,500, from seed 40000000, ran on a build from before the last fixes. Seven broke a check. None convicted an honest host, or gave a wrong tally.

| Seed | What happened | Whose |
| --- | --- | --- |
| 40036373 | Two queued messages became a gap | fixed: [MU1](bugs/MU1-gap-is-written-before-an-undated-message.md) |
| 40028346, 40033240 | A healthy quorum refused a round after many faults | listed: [EL6](bugs/EL6-rounds-refused-after-many-faults.md) |
| 40052970 | A failed slot had no outcome 17 s into the calm. It was still being ceded through five terms in turn | fits [PS4](bugs/PS4-queue-of-manifests-delays-rounds.md) |
| 40000334, 40031834, 40036580 | A relay that never signs sent unsigned frames, or too few parcels, in the one second that the check looks at | In the first, its debt had just fallen low enough for one more burst, and none came in the next 9 s. The check is unchanged |

The other 37,500, from seed 41000000, ran on the finished build. Six broke a check, and again none convicted an honest host or gave a wrong tally.

| Seed | What happened | Whose |
| --- | --- | --- |
| 41006986 | A repeated message waited behind many gaps | open: [MU2](bugs/MU2-repeat-waits-behind-many-gaps.md) |
| 41036798, 41024921 | A wrong receipt, and a failure that a follower never got | open: [FZ9](bugs/FZ9-two-finds-of-fresh-schedules.md) |
| 41003882, 41027948, 41031602 | The relay that never signs, as above | not traced |

## After the last fixes

The five parts ran once more on the finished build, with disks and seed 7301: 308 faults, 1,097 tallies and 286,522 messages. `chaos`, `skew`, `storm` and `post` held every check.
`churn` broke one of 92. A host that was copying the saved ids refused one of 31 freshly dated proposals, which named a later slot. That is not traced.

The seeded tests of directives had 10,000 fresh seeds each. The gateway's all passed, and one of the desk's found [GA19](bugs/GA19-order-sheds-one-feeder-too-many.md).

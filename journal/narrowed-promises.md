# Promises that version 7 narrowed

A model-made comparison of the pages of d3151040 and 90591010 found 27 narrower promises or new limits, and 20 contradictions. A limit that was added after a failing run is an open bug, unless it has its argument.
A model that wrote none of the fixes then read each against today's pages and bug files. It ran only the test of LB1.

## The 27

| What was narrowed | Now |
| --- | --- |
| A lost disk beside liars that hold a third of the hosts | Open: [K13](bugs/K13-second-lost-disk-counts-as-a-liar.md). The page of promises had still given it as a limit |
| A conviction fails a round | Open: [KN12](bugs/KN12-conviction-fails-a-round.md) |
| A live opener goes on after the deadline | Such a tally is marked late. Its causes are [KH4c](bugs/KH4c-fourth-trip.md), which has its argument, and [KL1](bugs/KL1-slow-steps.md), which is open |
| A close vote waits less | A retry wins it. [IL2](bugs/IL2-close-votes-are-just-late.md) is open |
| The fence stops large motions | Fixed, but for [KN13b](bugs/KN13b-fence-slows-closers-and-floods.md) |
| Packets go unsigned | [A design with a model](ahead.md), and no excuse for a run. **The page of promises lacked it, and has it now.** [KN22](bugs/KN22-relay-that-never-signs-passes-its-credit.md) is open |
| Only those who lost packets avoid a suspect | A design: no other host's [report](suspects.md) moves a path |
| Twins and late ballots leave no proof, and one cheat took 17 s | [KS7](bugs/KS7-forks-that-are-never-proved.md) and [K20](bugs/K20-cheat-with-full-links-is-proved-late.md) have their arguments. **The late ballot had none, and is open again:** [LB1](bugs/LB1-late-ballots-make-no-proof.md) |
| A resting spur is checked late | Open: [KN15](bugs/KN15-resting-spur-is-checked-late.md) |
| Logs are thinned | Open: [KN30](bugs/KN30-floods-push-traffic-out-of-a-log.md) |
| Messages keep to a declared rate; packets that wait too long are dropped | [Two designs](declared-lines.md). What they cost is open, as [KL1](bugs/KL1-slow-steps.md) and [KL2](bugs/KL2-messages-refused-with-room.md) |
| `plan` counts less | Open: [KN29](bugs/KN29-plan-misjudges-links-of-a-mixed-mesh.md) |
| Three limits of wrong clocks at gateways | Fixed, but for [KN2b](bugs/KN2b-marks-from-fast-clocks-come-back.md). The reference had still told of a resume that is mended |
| A frozen gateway; a host that hides an order | [GW7](bugs/GW7-pause-just-before-an-operate.md) has its argument, and [KN5](bugs/KN5-host-hides-an-old-stand-down.md) is fixed. **[K10](bugs/K10-gateway-knows-manifests-only-from-its-host.md) gives none for an order that is older than the longest validity and not yet deleted.** We know of no run that shows a close from that, and left it a limit |
| Reserves, slow contacts and wide blackouts | K8, BO6 and FG18 have their arguments |
| An image takes a replaced credential | KS4 has its argument |
| Three limits of messages after a lost disk | FM4, TM1 and QE7 have their arguments |
| Three limits of 3f+1 voters, and a rogue standby | KH4c, KH4, RS1 and K35 have their arguments |
| A refused id, a host that boots or restarts, a frozen agent | BC4, JF3 and XV2 have their arguments. **The refused id had none, and is open:** [K29b](bugs/K29b-id-dated-before-a-handover-is-refused.md) |
| A forced handover waits for a cheat | `publish` now refuses it: [KN27](bugs/KN27-forced-handover-with-a-rotated-cheat-saves-nothing.md) |
| A recovered host waits for every neighbour | KS4's argument. After mere damage its gateway trips again: [KN10](bugs/KN10-damaged-host-gives-its-gateway-no-order.md) |
| A coil that toggles is not shed, and closes need guards | Safe defaults. Staging now refuses such a coil: IO10 |
| The way back to version 6 loses proofs | It is refused: [GT9](bugs/GT9-way-back-forgets-a-forger-of-dockets.md) |
| Slow hosts miss rounds | Open: [KL5](bugs/KL5-missed-rounds-at-full-size.md) |

## The 20

| Contradictions | Now |
| --- | --- |
| The README on honest hosts and on results; which offences leave a proof, and how soon; which twin halts | They name their limits |
| A round that is given up; credentials after a recovery, and `publish` in that wait; a spur's traffic; floods; declared rates; the way back; permits at an upgrade | The pages agree with the reference, or with the code |
| Late receipts; a stand-down after a lost disk; how soon a gateway is told what stands | They had been settled |
| An acknowledged message that is lost in silence | The promise stands, and [WA2](bugs/WA2-both-disks-take-a-message.md) is an open bug against it |
| "All automatic switching"; "no command leaves" late; "every close" needs a lockout | Each is still wider than its exception: a sag's trips, GW7, and a close by name where the file lacks a lockout |

## The rests of fixed bugs

We searched the files that say `fixed` for words such as "left" and "stays", and read the hits. Most had been mended since, or listed under another name, and 12 of those now link to it.
Three were on no list, and are open with no test: [ER5](bugs/ER5-decisions-fails-when-a-term-begins.md), [EL4](bugs/EL4-retirement-leaves-passed-slots-stranded.md) and [LN4](bugs/LN4-clock-cuts-a-stage-short.md). A rest that is told in other words may have been missed.

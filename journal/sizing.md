# Sizing links and hosts for a deadline

**The problem.** `plan` held delay, disk and CPU against a deadline one at a time, and CPU only as a share of a period. It accepted links of 2 Mbit/s and 10 ms,
hosts 4.5 times slower and syncs of 240 ms, where a third of the owed rounds were late. It approved 10.6 Mbit/s on a link whose socket carried 6.5.
Its prices were those of a flood that every host checked.

**The choice.** Waits come off the deadline first: paths, syncs and thinking. Each link and core must then do one flooded round of every authority
in the rest. Links and cores work at the same time, so their times are not added, and each has a need of its own. A simulation in `plan` would be truer,
but playing 14 s of 800 hosts under attack had not ended after ten minutes on a busy machine.

**One list of prices.** `play` had its own, and none for a junction's checks. It now prices a host's real counts with `plan`'s list. So a test can
judge `plan`'s guess of the counts, and its rules about time, by playing the least hardware that it accepts. That test cannot judge the prices themselves.

**The prices.** 118 real hosts gave their counts and CPU time in each period, under attack, aligned and not. The counts rise together, so least squares
could not part them: one fit gave 131 µs to a signature and nothing to a frame, and the next 140 µs to a block. Bundles came out at 28 to 36 µs in every fit,
and kilobytes at 15 to 37, on a machine with more work than cores. So the prices are round figures in about those proportions, scaled to full-size runs.
The first prices gave a mean host 0.165 core under `half-droppers`, and the real one used 0.215, so most were raised by about a fifth.

| 320 shared cores, with messages | Mean host: reckoned; worst period | Busiest host: reckoned; mean of the run | Asked for: mean; busiest |
| --- | --- | --- | --- |
| `half-droppers` | 0.19; 0.22 | 0.58; 0.58 | 0.30; 0.94 |
| `thirty-central` | 0.19; 0.21 | 0.57; 0.50 | 0.30; 0.92 |
| `slow-relays` | 0.19; 0.19 | 0.55; 0.53 | 0.30; 0.92 |
| `long-chains` | 0.21; 0.27 | 0.36; 0.50 | refused for its deadline |

Those runs missed 1 to 18 owed rounds each, on machines whose hosts share cores and want them at the same instant.

**What the rules about time came from.** Each trial drew networks of 7 to 118 hosts, with droppers, a dead host and often close votes. It gave junctions, other hosts
and links the least that `plan` accepted, and played them.

| Rules | Played | Missed an owed round | What followed |
| --- | --: | --: | --- |
| Six round trips, four syncs, and 80% of the rest | 43 | 1, with ample hardware too | |
| the same, on three quarters of that hardware | 46 | 0 | The 80% went |
| Syncs of 150 to 380 ms | 53 | 5, all at 380 ms | Six syncs |
| Six syncs, on four fifths of the hardware | under 50 | 2 | There is little more to take |
| Six syncs | 100 | 1: close votes on links of 20 ms | A rule for the last 35% of a close vote, and five round trips |
| That rule, with two syncs | 126 | 2: one at 240 ms, and one that passed after the flood's pace changed | Three syncs |
| That rule, with three | 83 | 0 | Kept |
| The final prices | 56 | 1 | It passes on a quarter more hardware. [KL7](bugs/KL7-plan-accepts-too-little.md) has the fix |

The wrong guess was that a close vote adapts to any mesh. It does to slow steps that it has seen, but not to an attack that begins while it waits.
The last case is of that kind: a host died and a relay turned as the round opened, the opener waited 1,455 ms of 2,000 for the dead host, and the next step alone took 260.

**Simulated lateness.** A simulated host's frames used to leave before their price was paid, and it was never overloaded. Now its timers ring late behind its work,
and the real rule turns that into overload. This exposed a drawn case in which a twin alarm had come by luck: both faces shared every link in `play`,
and broke each other's connections. They now take the links in turn, as in a real run.

**Not covered.** Messages are taken to be even over the hosts, though hubs relay far more. Closing overdue slots has no price. Detours are a fixed factor.
`draw` keeps its own rule for links, so that its seeds keep their scenarios; `plan` refuses 3 of its first 40 small ones.

## Against a full-size run

For `half-droppers` on 800 hosts, `plan` asked for 240 cores in all, and 0.94 of one for the busiest junction. Version 3's hosts used 170 in their worst period, and the busiest 0.64 to 0.72 on average.
Each host needs its share at the same instant as the others, so hosts on one machine cannot take turns with a core. The idle traffic that `plan` assumes is up to twice what real hosts sent in meshes of up to 30.

## After votes stopped waiting for signatures

The prices were held against one run of `half-droppers` on 800 servers, in which junctions also had waybills. Milliseconds of CPU in a period of 2 s:

| | Used | Its real counts, priced | `plan`'s own counts, priced | Asked for |
| --- | --: | --: | --: | --: |
| Mean host, calm | 159 | 175 | | |
| Mean host, attacked | 284 | 287 | 346 | 580 |
| Hubs, attacked; `plan`'s busiest host | 813 | 895 | 984 | 1,760 |

So they stay. `plan` asks for twice what is used because the work must fit in the 1.1 s that paths leave of the deadline. It gives waybills no credit, since two colluders can make a junction check every bundle.
The busiest disk took 1.75 MB a second, of 2.25 planned, and the median 0.40. A hop keeps its 260 µs: it no longer signs, but slow hosts showed a wait for the loop that is at least as long.

**A second core** now counts for the jobs and bundles that run beside the loop, up to half a core. The loop was 48 to 65% of the CPU in full-size profiles.
For 30 hosts with 16 authorities and 1,000 messages a second, `plan` accepted cores 6.25 times slower than a server's, and now two that are 8.5 times slower. Real hosts of that speed, with two droppers, saved all 501 owed rounds of three seeds.
At 800 hosts it still refuses the junctions of `field-hardware`, whose busiest uses 88% of its two cores.

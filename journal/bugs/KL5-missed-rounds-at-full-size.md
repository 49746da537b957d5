# KL5: owed rounds are missed under attack at 800 hosts

State: open

Known issue (Voting): Slow hosts under attack miss rounds at 800 hosts. Leave more room than `plan` asks for.

Found by runs of the lab on 40 machines, in which 1 to 70 of about 600 owed rounds were missed, most when a busy junction's machine was slow: see [performance](../version-3-and-4-figures.md#under-attack).

No fix was aimed at it, and none is shown to be impossible. The runs point to a lack of CPU, and do not prove that it is the only cause.
`thirty-central` missed 70 rounds when one machine lost 42% of its cores' time to others, and 7 when none lost over 10%. `half-droppers` missed 3 at 30%, and none at 16% on another seed. Every round that was saved had the right tally.

A fix cannot be tested without a run of that size. The fixes of [KL1](KL1-slow-steps.md) and [KL7](KL7-plan-accepts-too-little.md) have not been run at that size.

That real run needs 320 cores, so CI leaves it out. We found no simulated one of its size that CI can afford. Each of these was stopped unfinished, and had no messages:

| Played | Simulated time asked for | Stopped after |
| --- | --- | --- |
| `thirty-central`, with its attacks at 0 and 2 s | 8 s | 12 minutes of CPU, at 7 GB |
| `long-chains`, with its droppers and delayers at 0 s | 4 s | 12 minutes of CPU, at 6.6 GB |
| The first, with 4 authorities on hosts 8 times slower | 6 s | 4 minutes of CPU |

**At 7731e1b4,** on machines where a calm host took a fifth more CPU than on others, each attack ran once at its full length. That build had [inquests](../inquests.md), and flooded on mere slowness ([FR2](FR2-no-recovery-after-a-stall.md)). Both have gone, and only the first and third have been run again.

| | `half-droppers` | `thirty-central` | `slow-relays` | `long-chains` | `fifty-colluders` |
| --- | --- | --- | --- | --- | --- |
| Owed rounds missed | 63 of 551 | 134 of 604 | 115 of 602 | 604 of 965 | 23 of 784 |
| Messages delivered | 99.9% | 94.3% | over 99.9% | 97.7% | 95.4% |

**After the speed work of version 5,** none of the five attacks missed an owed round at a server's speed. [Slow hosts](../slow-hosts-at-full-size.md) still miss 1 to 13 of 660.

**On 30 played hosts,** two central droppers cost no round where hosts are 3 times slow, and 12 of 49 owed ones at 20 times. With no attack, hosts 24 times slow save all. `TestSlowHostsSaveWhatFastOnesDo` has this as an expected failure, and its control.

Version 7 still misses 27 to 70% of them on hosts that are a little too slow. [The journal](../where-the-time-goes.md) has the runs, and what stands in the way.

# KL7: `plan` accepted a network that missed a round

State: fixed

Found by playing the networks that `plan` accepts: 1 of 56 missed a round ([sizing.md](../sizing.md)).

**Cause.** A voter dies as a close vote opens, so the opener waits for it. A relay turns during that wait, and the last 35% of the deadline must then hold a timeout and two flooded steps.
`plan` counts the two steps, but not the timeout.

**Fix.** The round now does what `plan` counts. If the wait has left no time for a timeout, the last two steps take floods as well as the tree, from the start.
We drew 60 networks to aim at this, with links of 1 to 12 ms, syncs of up to 120 ms and 1 to 5 authorities, and played the 55 that `plan` accepts on the least hardware that it accepts.
Before, 27 missed a round. Now none does.

**Tests.** `TestLeastHardwareThatThePlanAcceptsSavesACloseVoteThatIsAmbushed`, and `TestCallerFloodsInAdvanceOnlyIfNoTimeoutFitsAndItIsNotOverloaded`.

**Cost.** Where a round trip takes over about 0.1 s, a close vote that waits in vain for a voter pays for two flooded steps, with or without an attack. An overloaded opener does not, so that floods cannot feed its overload.

| Tried, on 19 other networks that missed | Still missed | Why it was not kept |
| --- | --: | --- |
| A quarter more hardware | 15 | |
| Twice the hardware | 3 | It is no cure, and `plan` would ask for 480 cores where hosts use 170 |
| Ten times the hardware | 2 | So no rule about hardware can be enough |
| The opener waits only while a timeout and floods would still fit | 16 | Two tests' close votes lost their winners |

The first form of the fix left out the time that the voters' disks take, and 2 of the 55 still missed.

**Limits.** `plan` still takes messages to be even over the hosts, and gives closing no price. No missed round has been traced to either.

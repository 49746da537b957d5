# KL7: `plan` accepted a network that missed a round

State: open

Found by playing the networks that `plan` accepts: 1 of 56 missed a round ([sizing.md](../sizing.md)). Its arithmetic leaves out hubs' messages, and the cost of closing.

**Cause.** A voter dies as a close vote opens, so the opener waits for it. A relay turns during that wait, and the last 35% of the deadline must then hold a timeout and two flooded steps.
`plan` counts their paths and syncs, but not the timeout or their work. Of 87 networks that were drawn to aim at this, 19 missed a round on the least hardware that it accepts.

| Tried | Still missed, of the 19 | Why it was not kept |
| --- | --: | --- |
| A quarter more hardware | 15 | |
| Twice the hardware | 3 | It is no cure, and `plan` would ask for 480 cores where hosts use 170 |
| Ten times the hardware | 2 | So no rule about hardware can be enough |
| The opener waits only while a timeout and floods would still fit | 16 | Two tests' close votes lost their winners |

`TestLeastHardwareThatThePlanAcceptsSavesACloseVoteThatIsAmbushed` is its expected failure.

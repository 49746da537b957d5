# The waits that a change of term can still cause

Each of these loses nothing and gives no wrong answer. Each was tried again once referees were in, and stays because its cure costs more.

## A restart beside a dead voter

With one of four voters dead, a voter that starts after the manifest [stops all rounds](bugs/RS1-restart-in-a-handover-beside-a-dead-voter.md). B has started, and C is silent:

| | A | B | C | D | What must happen |
| --- | --- | --- | --- | --- | --- |
| First history | honest | was down | dead | honest | The old term votes on |
| Second history | lies | signed the handover with A and C, and was then restored | holds the boundaries, and is cut off | was cut off during the handover | The old term saves nothing, since the boundaries would void it |

B and D see the same in both. So 3f+1 voters can have any two of these: a handover beside f silent voters, rounds after a restart beside them, and no void tally.

| Gives up | Design | Result |
| --- | --- | --- |
| the third | A quorum that includes B releases it | Both of the bug's tests pass. The second history voids a tally: `TestRestoredVoterSavesNothingInATermThatItHasHelpedToEnd`, and `RELEASE_BY_QUORUM` in the model |
| the third, more rarely | Version 4: B signs a second handover | It brings back [KW10](bugs/KW10-stop-before-a-far-tally.md) and [KW12](bugs/KW12-recovery-without-a-dead-voter.md) |
| the first | That release, and a handover needs all four unless one is revoked: [patch](patches/wide-handover.patch) | Both tests pass. But each handover beside a dead voter waits, with no restart at all, and four other tests failed before a fifth ended the run. After a rotation the three that are left hold no quorum of trusted keys, so gateways would get no orders. The patch has only the driver's side: voters would need one more round trip to enforce it |
| the second | Referees release B | Kept. It takes two faults and a manifest, pages, and ends when the dead voter is revoked |

Three ways to narrow it were reasoned out, and not built.

| Idea | Why not |
| --- | --- |
| The next term's voters promise that they have signed no start | It helps only if the manifest adds hosts. And a forgotten stop can still cede saved slots to the next term, while a promise to ignore it could split that term's closers for good |
| A note in the machine's memory shows that the folder is no backup | The folder may have run on another machine meanwhile |
| A voter waits some time before it stops without all others, so that a shorter restart proves that it has not | A reboot takes minutes, and every such handover would wait as long |

## Kept slots

A round under clocks that were ahead [keeps its term from ending](bugs/KH3-clocks-ahead-hold-up-a-handover.md). The design was that a stop and the boundaries list such slots, which stay with the old term.
[The patch](patches/kept-slots.patch) has the model, and code for one slot that the driver knows of.

| Model | Result |
| --- | --- |
| As designed: a new voter saves nothing in a slot that a start which it signed has kept | Breaks in 780 states |
| It also signs no later start that keeps less | Breaks in 7,973 |
| It also gets that promise back after a lost disk | Holds, in 18.7 million |

A restarted voter knows by its clock which starts it may have signed, but not which slots they kept. So it would need its referees before it could vote in the new term at all, which is the stall above in a new place.

The code ends the wait, and the far tally stays valid. But the former voters' keys can then sign any other record for that slot, and hosts confirm it: an order that comes into force hours after the handover.
Keeping a slot by its motion's hash does not help, if the keys were stolen before the handover. A kept tally must never be in force, which changes what every verifier and actuator says of expiry.
Not built either were several slots, the ballots that show each to be true, and closing, reading and pruning a kept slot. [A liar that withholds its stop](bugs/KH6-liar-withholds-its-stop.md) needs the first two, and still halts the term with the patch.

## The others

| Wait | Tried | Result |
| --- | --- | --- |
| [Voters start with clocks that are behind](bugs/KH2-voter-that-missed-the-manifest.md) | Promise by the wall clock alone: [patch](patches/promise-by-the-wall-clock.patch) | The wait ends. But a jump ahead, or one liar, then bars every stop for hours, and two tests fail. A restart ends the present wait |
| [A blackout's slots read `catching up`](bugs/KH5-renounced-slots.md) | Count the time by the machine's own clock | Kept. It ends the wait if only the processes were stopped. A machine that was off has no clock that cannot jump |
| [Outsiders cannot read a waiting term's tally](bugs/FR3-rounds-of-a-wait-unreadable.md), and [an order loses its force in a queue](bugs/PA2-order-loses-force-in-a-queue.md) | Take an old quorum's trusted keys without a third of the newest electorate: [patch](patches/old-quorum-stands-alone.patch) | Both waits end. Five tests fail, three of them because a thief of the former voters is believed. The hosts that could tell the two apart are the new voters, who are away |

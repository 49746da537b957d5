# Attacks on dockets, and a shorter hunt for planted bugs

**The problem.** [Dockets](dockets.md) had been attacked only in their own package, without rounds. The lab's intruder forged one bundle for a neighbour now and then, and its checker owed no proof beside a colluder.

## The attacks

| Attack | What it does | What is demanded |
| --- | --- | --- |
| `inject-relay`, `only = "dockets"` | Lists 16 forged replies each 100 ms. Beside a colluder it gives them only to that one, which passes them on. Most answer no call, so only the sample can find them | A proof, also beside a colluder |
| `replay`, `only = "dockets"` | Rushes each honest docket ahead without its bodies, lists those over its allowance and twice under one number, and replays the docket after 3 s | Every owed round |
| `tamper-relay` on parcels, `replay`, and `garbage` that never signs | They were there already | A proof, or the loss of credit |

They are forms of old actions, since a new action would have changed every drawn scenario. One schedule in seven ends with a siege of the first two.

| Run, all simulated | Proved | Honest hosts convicted | Owed rounds missed |
| --- | --- | --- | --- |
| 1,430 sieges of dockets, and 1,430 of the others | every forger | 0 | 0 |
| 8,500 fresh schedules from 660000001 | all that were owed | 0 | 0 |
| `fifty-forgers`, 800 hosts, 8 authorities, seed 1 | 44, within 18 ms | 0 | 0 of 24 |
| The same with 4 authorities, seed 2 | 49, within 111 ms | 0 | 0 of 8 |

With seed 2, the last forger had no honest neighbour, and forged nothing. With seed 1 the checker excused one, whose act no honest host could prove, and five or more reported no act. [None of those had forged anything for an honest host](regions-played-again.md).
Seventy compromised hosts leave few rounds owed. Both plays fell below the scenario's floor of 0.3, which [its own seed meets with all 40 authorities](changed-tests.md#read-by-one-more-reader). With all 40 authorities the play outgrew our memory.

## The beat

A bundle that has passed under another docket waits for the next beat. A liar at the far end of a voter's chain can cause that, and spoil its own docket further on by using the number twice.
The bundle then takes 133 ms, with beats 125 ms apart, and no proof is left. It cannot take longer, since a docket is due when its first bundle is. By reading, nothing new spends a junction's allowance.
If a junction's own flock never waited in that way, it would take 23 ms. That was tried only on the package's tests of the beat.

## Planted bugs

Twelve break a rule of dockets. The schedules catch the missing sample. The others need a liar's exact timing, and each has a story.

Any change to the protocol spoils the recorded seeds. Of 86, 27 had then needed over 60 variations, and two over 1,600. Each variation costs two schedules, or half a second.

| Option | Verdict |
| --- | --- |
| Record the seeds after each change | It takes as long, and is forgotten |
| A named test for every bug | We found one for 62, beside the 12 stories. But each rename would break the step |
| A limit on the time | A busy machine would change the verdict |
| **After 200 seeds, any short test of the changed package** | Chosen. A bug that those miss is hunted on. The step names each bug that needed a test, and fails if over half did |

With seeds that a day's changes had spoiled, the step took 57 minutes of processor time. The schedules caught 69, and 11 needed a test. So CI no longer shows, for a rare bug, that the schedules' checkers see it. `--record` still does.

# Which limits of rounds can be lifted

We went through each limit in the manual on rounds, terms and history. A limit stays only where two histories look the same to the hosts that must act, and the promises want opposite things in them.
Voters are A, B, C and D, and one may lie.

## Lifted: a voter restarts while a handover waits

It presumed that it had stopped, so one blackout ended all rounds until the new voters came up.

| Option | Verdict |
| --- | --- |
| Trust the disk | A restored voter undoes its stop, and the slot gets two tallies. The model shows it (`RELEASE_UNASKED`) |
| A later record of the old term releases it | A thief of the old keys can make one |
| The others pledge a slot, which bars any stop up to it | Built first. A pledge needs the clock borne out by the newest term's voters, who are the very ones that are away |
| **A quorum of the others promise, under their present keys, to sign no stop up to the last slot at which it could have** | Chosen. One request to each voter, and only if the wait outlasts the restart |

Whose word: a quorum besides the voter. It meets any quorum that stopped in an honest host, which must remember. A second old disk counts as a liar.

Its first form let a jump of the clocks bar every stop for four hours (seed 1000053396). A voter now promises only for slots that have passed since its start by the time that it has run.
One liar could still get that promise from a voter that had started with its own clock ahead, and with no handover in sight. So the term must be the one that waits, and the neighbours' clocks count too.
It now takes a restart under many wrong clocks, and is then the third row below. A voter whose clock is behind counts from its neighbours' clocks, or it would never promise. If half of them start far behind too, their correction looks like that jump, and the term waits until they start again.
The newest manifest's date has passed too, so a voter counts from that at the least (seed 1400022658). That is the operators' word. If it is ahead, the clocks must still agree that the slot has passed.

**Still open: a rotation during the wait.** A motion must be signed with the key that its term lists, and with the opener's present one. A ballot counts only under the present key. So a rotated host endorses
in the old term, but can neither open nor be counted there (seeds 1400045526, 1400159870 and 1400166932, which the simulator does not excuse). Taking the old key would give its thief a say, and taking the new one changes what a verifier accepts.

**What is left.** A voter whose disk has not seen the wait does not ask. Take B with an empty disk, and let it reach only A, C and D. In one history the new voters are not up yet.
In the other the term ended a year ago, and an intruder has since taken A, C and D. B sees the same, and in the second it must give the term no say. A voter that was down when the manifest came has such a disk too.
A host that has been cut off since the wait, or has a backup from it, can be told that the term goes on. It must believe that, or no term could vote while the next waits. Such a record does not verify, so no actuator acts on it.

## Not to be had

| Limit | First history | Second history |
| --- | --- | --- |
| A forced handover can give a slot two tallies | The old voters are dead. The new term must begin, which is what the operator asks for | They are cut off without the manifest. They see only that others are silent, and must keep voting |
| Slots used under a quorum's wrong clocks are spent | It really is 16:00. The round must be saved, and a slot that has passed must read empty | It is 12:00, and all clocks say 16:00. A second outcome at the true 16:00 would break T3 |
| After such a round a term cannot end until 16:00 | The tally of 16:00 is saved, on hosts that are now silent. An earlier end would void it | Nobody saved it. The voter that committed sees the same |
| A handover under such clocks can stop rounds until 16:00 | It really is 16:00, after a blackout. The new voters must sign that start, and so give up all slots before it | It is 12:00, and an earlier stop is certified too. The old term may not vote after that, and a tally of the new before 16:00 would be void under the start that it has signed |
| The new voters lose their quorum just after the stop | They are dead | They have certified their start, and are cut off. The old term must not go on |
| A voter whose clock is off loses its vote | Its clock is right, and the opener is a rogue that is late. It must not endorse | Its clock is ahead, and the opener is in time |
| Two stolen archivers can lose what is pruned | Two archivers hold a round, and any others are dead. Hosts must delete it, or their disks fill | The two answer the same, even with proof that they hold it, and then delete theirs. Any other archiver that is up still has its copy |
| A stranded slot never gets its outcome | No tally was saved. It should fail | One was saved among the hosts that are now lost. See [term-boundaries.md](term-boundaries.md) |
| An only voter on an old disk can fail a slot that it saved | It crashed, and its disk is its own. It must close the slot, or archiving stops there for good | The disk is a backup from that instant, and a tally was saved afterwards. Nobody else holds it |
| A verifier that trusts only the identity takes an ended term's word | No later manifest exists | The forger has left it out of the file |

The fourth row came to light when the simulator stopped excusing a term for the state of those before it (seed 1000033698). We weighed making voters sit out a handover for a while after
their clocks jump. That only narrows the window, and delays every handover after a long stop. The operator's override ends the wait, and is safe here, since the old voters get the manifest.

The simulator excuses a missed round for the third and fourth rows, and after a stop that the new term's voters, or a liar among the old, did not follow up.

**A disk and a clock that both go back.** In seed 1200086504 a voter endorsed at 16:00 under wrong clocks, lost its disk at 12:00, and then signed a stop. Beside one liar of four, that can void a tally of 16:00.
The threat model counts such a voter as a liar, so the simulator excuses that one stop. It still checks the outcomes.
Not built: a voter on a new disk could ask a quorum for their furthest lock before it stops. It would need the lock as proof, or one liar could put off every stop.

**Narrowed.** A forced manifest that is installed late would void the tallies that a living old electorate had saved since its slot. A host that holds one now refuses to install it.
That rests on the host's own store. With an old disk it installs the manifest, as every host did before.

# Who opens a slot

## The problem

At 6679ffd the slot after a saved one belonged to the host that saved it. A standby under an intruder's control took one unused
slot and then saved a motion of its own in each: the honest acting host got 0 of 100 rounds, with no proof and no alarm. Other slots
were shared among "rivals" by a wait of one or three tenths of the deadline, so a standby's first round was always late by that wait,
and a slow round made honest standbys open against the acting host.

## Options

| Option | Why not, or why |
| --- | --- |
| Fixed rotation, with voters waiting for the owner | Not built. A dead standby costs the wait in one slot of k, and a relay that delays the owner's motion past the wait takes the slot. |
| Every proposal claims | Not built. It adds a flood to every calm round, and a dead host's last claim delays the takeover. |
| Claims, with voters also tracking the acting host | Not built. Voters learn outcomes at different times, so a slow round would split them. |
| Claims, with voters asking only "has a host ahead of this opener claimed the slot?" | Chosen. The voter has no timer and no history. Who is acting matters only to honest openers, who use it to keep out of each other's way. |

## What the first sketch missed

- **Acting must mean "opened last", not "saved last".** Otherwise, during a slow round of a standby, both it and the old acting host
  believe that the next unclaimed slot is theirs. For the same reason a host that takes over in the last moment of a slot is not acting until the others can have heard of it.
- **A claim can be late or hidden.** A flood's origin chooses its scope, so a rogue can tell the voters and not the honest opener, and spoil each slot in which it ranks
  ahead. With a deadline that is a multiple of k periods, the retries can fall in such slots for ever. Having voters ignore late claims would not help against hidden ones.
  So an opener whose round failed with a refusal that names a rival opens next only in a slot that it owns. One lying voter can cause that too, but only after a round that failed anyway.
- **Claims do not cross a partition.** In `honest-accidents`, a partition healed at a slot's start, an honest host on each side believed that the slot was its own, and an owed round
  failed 33 to 42. There is no time to exchange claims then. A standby whose round found no quorum now keeps to its own slots. The host that saved last does not, or each lost quorum would cost a lone proposer up to k more slots.
- **Repeating a claim in every slot** was built and removed: no test failed without it. Drawn scenarios then did, and it came back ([drawn-scenarios.md](drawn-scenarios.md)).
- **A claim that is not used wastes a slot.** The lab's standbys proposed at each slot's start and gave up within it. Traced by hand under claims, a refused standby claims the next
  slot, sees the other's tally, and never comes back, so every second slot stays empty for good. Now a claim is given back when nothing waits, and the lab's standbys
  propose one slot ahead and wait, as a real proposer does.

## Measured

Seven simulated hosts, a 2 s period and deadline, k of 2 and 3, with the rogue first and last in the list. Against seven kinds of rogue (its own motions, claims with no
motion, motions with no claim, stalling, invented tallies with and without claims, hidden claims), each of 224 proposals was saved within 2k slots after the one in which it was made.
Three honest openers with rounds longer than a slot contested none of 60 slots, and used at least 40.

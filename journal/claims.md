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
  failed 33 to 42. We first kept a standby whose round found no quorum to its own slots, and then made it sit one out. Both rules went when openers began to ask (below).
- **Repeating a claim in every slot** was built and removed: no test failed without it. Drawn scenarios then did, and it came back ([drawn-scenarios.md](drawn-scenarios.md)).
- **A claim that is not used wastes a slot.** The lab's standbys proposed at each slot's start and gave up within it. Traced by hand under claims, a refused standby claims the next
  slot, sees the other's tally, and never comes back, so every second slot stays empty for good. Now a claim is given back when nothing waits, and the lab's standbys
  propose one slot ahead and wait, as a real proposer does.

## Measured

Seven simulated hosts, a 2 s period and deadline, k of 2 and 3, with the rogue first and last in the list. Against seven kinds of rogue (its own motions, claims with no
motion, motions with no claim, stalling, invented tallies with and without claims, hidden claims), each of 224 proposals was saved within 2k slots after the one in which it was made.
Three honest openers with rounds longer than a slot contested none of 60 slots, and used at least 40.

## Two openers after a heal

About one drawn scenario in a hundred lost an owed round to two honest openers, and each patch for it had a gap. The last looked only at a standby's newest round, which is
too young to judge when the deadline is two periods. To see the kind whole, we gave 100 drawn meshes two partitions each, that heal 5 to 500 ms before a slot.

| Option | Result |
| --- | --- |
| Let split voters change over to the better motion | Not built. A host shows its agents one motion a slot, and a vote counts only for that one |
| Voters refuse an opener that lacks the last record | Not built. A rogue that hides its records from an honest opener would starve it |
| Voters hold an unexpected motion for a moment | Not built. The side that saw no trouble follows at once, so they still split |
| The old rules (c4bc805) | 33 of the first 80 broke a promise |
| An opener in doubt repeats its claim and listens, until all others yield or 222 ms pass | 6 of 100 |
| The same with 444 ms (68443fc) | 4 of 100, but a dead or silent standby then made close votes late in ordinary drawings |
| Only the last opener's answer is needed while rounds find quorums, and 444 ms only after one has not (2fd422f) | 7 to 9 of 100, over several builds. Chosen |

Three things went wrong on the way. A claim that reached the voters, but not the other opener, made them refuse the only motion that came: voters now ignore a late claim.
A rival's refused motion under the same id counted as the waiting proposal's round. And we took the wait out of the round's own time, so as not to run into the next slot. That
left agents 0.6 s, and a rogue that never yielded made 20 of 20 unanimous votes undecided.

What remains needs a heal within about 0.3 s of the slot's start, the time that simulated links take to connect again. The opener that is in charge cannot know that it has a rival, and
the rival's own side holds the rival's claim against it. That loses the round if the first has no quorum without that side, or leaves a close vote undecided. Only asking the voters before every
such opening would close that, at the price of a fourth round trip.

## Two openers after a shared slot

Drawn scenario 116, at 211142b, lost an owed round to two openers. We first guessed that floods failed to bring one's claims to the other. In fact one of the two had been the
scenario's flooder until just before, so its neighbours dropped its own claims, and both opened one slot. That cost nothing: the other's round was saved. But the outcome came
just after the next slot began, and until then each took itself for the opener of the last tally. Both opened unasked, and the voters split 10 to 9.

A host now asks first if it has seen another host's round since the last tally that it knows. Looking for the rival's tally instead would leave the case of one that is signed in the slot's last moment.
With that rule alone added to 211142b, the scenario saves 56 rounds of 56. A rogue that opens beside a slow round can make the next one wait for an answer, as its claims already could.

## A slot that two hosts have yielded

**Problem.** A yield promises not to open a slot unheard, and it stays when the claim is withdrawn. Two hosts that had both yielded then each opened on the other's word.
`TestHonestOpenersNeverContestASlotEvenWhenRoundsAreSlow` had one seed, which passed. Of 30 seeds, 5 failed. It now runs 20.

| A host that takes a yield back | Result |
| --- | --- |
| asks first, if it is the leader | cures one seed. The others' old yields still count as answers |
| asks, and waits as for any ask, whatever is answered | 0 of 100 seeds, and then 1 of 20 on another build: a rival opened just before the claim reached it |
| **asks, and waits for three crossings** | Chosen. 0 of 20 |

A rogue that claims a slot and withdraws can so delay an opening by a third of the deadline. It could have kept the slot instead.

**That wait fell on most sheds.** When several gateways see a sag, the standbys claim up to their own slots, and withdraw at the tally. So the acting host has yielded the next five slots or so.
On real processes, with three gateways that propose, a first sag opened its round after 0.53 to 0.62 s. Each of 18 that came 4 to 6 s after a restore took 1.15 to 1.91 s.
We first blamed the benchmark, and a simulation with three hosts and 10 s between sags agreed. With five hosts and 2 to 8 s, 63 of 80 sags waited.

| Option | Result |
| --- | --- |
| The last tally's opener goes by old yields, and only the others wait | Not built. After a heal two hosts take themselves for that one |
| The slot's owner does | Not built. It is the acting host in one slot of five |
| **An answer names the host that it leaves the present slot to, and all such grants end the wait** | Chosen. 0 of 80, and 0 of 300 seeds had a contest |

A host's newest claim holds one grant, and it grants no slot that it has opened. While one of the authority's hosts is down, the three crossings remain.

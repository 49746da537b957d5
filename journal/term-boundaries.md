The unsigned questions of "Asking before stopping" are replaced: see [signed-readiness.md](signed-readiness.md). A restarted voter can now be released: see [what-rounds-cannot-have.md](what-rounds-cannot-have.md).

# Where a term ends

## Problem

In the first release a term ended by its own quorum's stop, and nothing checked a record against that. Three old keys of a pilot
electorate of four could sign a present slot of an electorate of 13: honest hosts then held "yes" and "no" for one slot, and `verify` allowed a tally by
keys that had been replaced ten months before. Checking records against the stop is no cure. The same thief can sign an earlier stop, and so void a genuine tally. The manifest's date
is no cure either: the old term rightly goes on for the hours between drafting and installing.

So the end must be signed by keys that are in office: the successor's, and after the next change the next successor's again.

## Options

These were reasoned out. Only the last two were built.

| Option | Verdict |
| --- | --- |
| The successor runs a full agreement on its start, with views and recovery | One start, and stopped voters could be released, which would delete ceding. But a restarted voter then needs a quorum besides itself *before any round is saved again*. A rotation is a restart. With one of four dead or silent, rotating another stops the authority for good, which is the very fault that keeping old keys was to fix |
| The same, but give recovery up after a while | Safety then rests on a timer, and with two starts and released stops the old term can fail a slot that the new one saved |
| Each voter signs one start only | A rogue opener gets two true stops, shows half the voters each, and the term never begins |
| Any start may be certified, and the lowest holds | A thief's earlier stop is a lower start |
| A voter signs only rising starts | Built first. A rogue driver asked for the latest start allowed in every slot, and hid the certificates. With a deadline of two periods every honest start was lower, and the term never began |
| **A voter signs no start below its first, saves nothing below its highest, and signs none once it knows a certificate** | Chosen |

The chosen rule needs one round trip and no recovery. Two certificates can exist, say for slots 10 and 12. But a quorum of the old term stopped at 10, and
a quorum of the new one promised to save nothing below 12, so no tally lies between. Every certificate separates the same tallies. A retry at a later
slot always gets through, since each voter has only one first start.

My first guess was that the certificate would let ceding go: a voter that stopped at 10 could close slot 11 once 12 is certified. That is wrong where a lost disk
lets a second start be certified, since the old term could then fail what the new one saved. Ceding hands such a slot to the new term, whose recovery covers it. Slots from before the
successor's date are released and never ceded, so that no term signs anything from before its own date.

## What the model found

`model/terms.pml` failed twice against the first version of the code.

1. A voter signs start 12, loses its disk, learns of start 10, and saves a tally in 11. The certificate for 12 then gives that slot to stolen keys. Now a host that starts
   without the certificate saves nothing in the slots that it could have signed a start for. That horizon was cut from 10 s to one deadline and a slot, to make this cheap.
2. One voter signs a thief's earlier start before it hears of the true one, and a second signs it after losing its disk. Now a restarted voter refuses every start that could have been on offer before it started, and a handover in the first release's form is believed only for a manifest of that release's layout.

## What is left

A second, later start can still be certified by a liar, a voter that has lost its disk, and a voter that has never heard that the term began, while all three are cut off from the
rest. With the old quorum's keys stolen as well, records for the slots between the two starts would verify. The model assumes that away, in its header.

A second start could once do harm with no stolen key: shown to the next term's voters, it was copied into their boundaries, and voided the tallies between the two. They now refuse
boundaries that move a start past a tally which they hold.

The model also used to assume that the starts on offer had passed when a lost disk was back. The code now enforces that by the clock. Refusing only starts *below* the horizon was not enough: the model
joined an old share for the horizon's own slot with a new one. The rule holds as far as the voters' clocks agree on which slot that is. It delays a term by up to two slots if its quorum needs a host that has just started.

The second start cannot be ruled out while honest hosts are to keep voting (L1). Those three see exactly what they would see if the fourth voter were dead and the term had not begun, and then
they must begin it, or one dead host and one restart stop the authority. We chose progress, because the harm needs four faults at once.

The same argument is behind the rule that a voter which starts after its term was replaced gives that term no vote: it cannot know that it has not stopped.

## A term in the middle that has no quorum

Say that term 2 cannot be reached, and manifest 3 puts the old voters back. Term 1 has signed its stop in favour of term 2. The voters of term 2 may be dead, or they may be
cut off with that stop in hand, not knowing of manifest 3, and saving tallies. The others see the same in both cases, so a term 3 that begins by itself can give a slot two outcomes.
Only the operator knows, and the override is how it says so. `TestOverrideEndsTheWaitForATermThatLostItsQuorumAfterTheStop` shows both the wait and its end.

## Asking before stopping

A stop that is never certified, or never followed by a start, only takes voters from the old term. That stopped an authority in two ways: the next term had no quorum, or half of the voters had used a slot hours ahead and could not stop.
One rule covers both. A driver first asks the old voters whether they could stop, and the new ones whether they are there, and goes on only with a quorum of each. It costs one round trip, before the slot of the stop is chosen.

Term 1 then votes on, but is still not skipped to term 3. For that a stop would have to be able to name either successor, and a voter that had lost its disk could name both.

The answers bind nobody, so two cases are left. The simulator keeps its old excuse for voters that used far slots, for these two.

**A liar says yes, and then withholds its stop.** No rule mends this while a term ends at one slot. Voter A has committed in far slot F, and B and C have not.

| | A | B | C | D | What must happen |
| --- | --- | --- | --- | --- | --- |
| First world | dead | stops | stops | stops | The handover must go through with one voter dead, so B and C sign |
| Second world | honest | stops | stops | lies, and keeps its share | D may hold the certificate, so B and C can never vote in the old term again. Only A's stop brings progress |
| Third world | honest | lies: it committed in F too | stops | committed in F, and is slow | F is saved, so A must not stop before it |

B and C cannot tell the first from the second when they sign, and A cannot tell the second from the third. The way out is a term that keeps single slots after its end, by their hashes, which changes every verifier.

**A voter restarts during the wait.** See [what-rounds-cannot-have.md](what-rounds-cannot-have.md).

## Files of the first release

A genuine record from between a manifest's date and its handover is, byte for byte, what a thief would make. No verifier can accept the one and refuse the other without more evidence. The next
record's `Previous` does not help, since it names the forged slot just as well. So such a record is "cannot judge" for whoever trusts a later manifest, until `--boundaries` gives
the certificate. Whoever trusts only the identity gains nothing by refusing, as a thief would leave the later manifests out. There the file verifies, the record is marked unconfirmed, and it allows no action.

After an upgrade the newest term that has begun certifies all the stored handovers at once, so no old key is needed.

A thief can still date a record within the term's own slots, and the first release allowed a year of validity. So an ended term's tally is in force for no longer than the newest manifest's cap.

## Size

A certificate is about 100 bytes and 4 for each term, up to 1,024 terms. Calls no longer carry anything about terms: a host that knows a manifest and lacks its certificate asks a voter each second. Evidence carries
it only for slots that the dates do not vouch for.

## Recovery after a voter is replaced

With one of four dead and another restarted, a slot cannot close, and in the first release replacing the dead host did not help. Call the voters A, B, C and D. B has restarted and D is silent.

| | B | C | D | What must happen |
| --- | --- | --- | --- | --- |
| First world | restarted on its own disk | honest | dead | No tally has a lock. The slot should fail |
| Second world | committed, and was then restored from a backup made at the instant of the first world's crash | committed, keeps the record to itself, and denies its lock | committed, and then died | A record exists. The slot must never fail |

C opened the round, and A never saw its tally. So A and B hold the same bytes in both worlds, and get the same answers from C, and the manifests are the same. Any rule that fails the slot
in the first world fails it in the second. **No rule can close the slot without D and also bear a liar and an old disk.** It does not help that B can recognise an empty disk, since any backup looks like a crash.

So the question is only who decides to do without D's memory, and when.

| Rule | Verdict |
| --- | --- |
| Never | Safe. But the slot stays overdue for good, and archives and pruning stop there |
| After some seconds | Safety on a timer. A rotated voter that is away still has its locks |
| Once D is revoked | Built first. Operators revoke on suspicion, and D's disk may be sound. The simulator drew the second world (6e41130, seed 414884): one liar and one lost disk, which the promises cover |
| Once D is revoked, and the rest could never make a quorum | e260cd3. It spares large electorates, and changes nothing for four |
| **Once a new machine has D's seat**, and the rest could never make a quorum | Chosen, in 6b17b6d |

Starting D again on an empty disk has always closed the slot: D answers that it has no lock. It is then a rolled-back voter, and in the second world B is another, which counts towards f beside C. A replacement is that
same event with a new key, so it adds no limit. A revocation alone loses no disk, and the slot waits.

A manifest cannot tell a replacement under the same name from a rotation, so a host that lacks a term's key says so itself. It says so only if its disk holds no lock and no view-change certificate for the slot. That is
exactly when it would answer any poll with "no lock". The first version said it regardless, so a readmitted host that had kept its disk denied a lock which it held. A replacement under a new name is read from the manifests: the authority
has as many newly enrolled voting hosts as the term has revoked ones.

The price is that an operator who only revokes is left with an overdue slot. The runbook says what to do. The risk that is left is the second world with a replacement, which needs a liar and two lost disks among four hosts.

A voter with over a third of the agents is a different case, and has no cure. It is the limit that a recovering host needs a quorum besides itself, since no quorum is without it. With 3, 2, 1 and 1 agents, the first makes a quorum with the last two, which hold under a third of the agents and
so may both lie. All the others' answers together then need not show what it has forgotten.

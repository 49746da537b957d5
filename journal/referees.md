# Referees and dated ids

## The problem

A model-written review of version 4 found two faults with four voters, and seven older ones had the same cause. A restarted voter went by a quorum that included itself.

| Fault | Story |
| --- | --- |
| [N1](bugs/N1-id-saved-beside-a-liar-and-a-restore.md) | A liar hides a tally, a second holder is restored, and the third is cut off. The id is saved again |
| [N2](bugs/N2-restored-voter-counts-itself.md) | The restored voter says that it has copied its history. The operator restores the last holder, and the slot reads `empty` |

Version 4 had two thresholds: a weak one to vote, so that no dead voter stopped the rounds, and a stronger one to answer. Each exception to the weak one had its own bug: a sample of 13, a wait of 2 s
after an override, the word of upgraded disks, an only voter's first trace.

## What was chosen

- **One threshold.** Referees are other voters that share an honest one with every quorum, and make a quorum with the asker. The weak threshold and its exceptions are deleted.
- **A date in the id** takes their place as the way to go on voting. A voter that has run since that slot needs nobody.
- **Ballots are the referees' word.** A voter casts none on an id that it has endorsed, and after casting one endorses that id in no earlier slot. A ballot says if its host needs that, and the opener then waits for
  enough of them. So an id with no date needs no poll after a blackout, only one more ballot where there are 3f+1 voters.
- **A loss is a slot, `keptFrom`.** A host that had to make do with all who are left notes from where the answers leave no room for a loss. It tells that with each answer, and such a word does not count for earlier slots.
  So the loss outlives the disks that noted it, and a liar who claims one only loses his own say.
- **Stops and starts** need referees too.

`model/referees.pml` holds with four voters (180,000 states) and five (1.7 million). With four it breaks without either rule that the ballots and the motions add, and with one referee fewer.
`model/round.pml` has the recovery of one slot. With five voters, two disks that are lost in turn and three views it holds in 31.7 million states, of which CI searches the 2.4 million that protect the opener's tally.
It breaks with one referee fewer. With four views no search has ended. A test tries the count itself for every electorate of up to seven hosts.

## Options

| Option | Result |
| --- | --- |
| Keep the weak threshold, and add the strong one for endorsing | Not built. Every exception would have stayed, with nothing left for it to do |
| Refuse all undated ids for a day after any override | Simpler, but also refuses where the old voters answer. The general rule needs no case for overrides |
| A restarted voter counts only answers given a deadline after its start | It closes one race: the voter endorses, is restored at once, and a referee endorses after answering. It would have added 4 s to each restart. The referees have that round's motion in any case, since it has a quorum's ballots, so the voter now leaves the id to that round |
| The opener guesses from the voters' start times who needs referees | For a day after any start, each lopsided round of four voters would wait for the slowest. The ballot says it in one byte |
| Take any one referee's word for a pruned id | A liar could then have new ids refused as saved. An id that too few name makes the host need the ballots instead |
| Ask n − q + f + 1 others, with no quorum beside them | It is fewer only with 3f+3 voters, and with three it leaves no slack |

## A plain restart and a dead voter

A restart and a restore look the same. With one of four voters dead, the restarted one now signs no stop, and if it restarted while a handover waited, it cannot vote in the old term either.

| Design | Needs, for its harm | Harm |
| --- | --- | --- |
| Version 4: sign on a quorum's word, its own included | A quorum's clocks ahead, a liar, a lost disk and a silent holder | A saved tally is void, with no sign |
| Referees | 3f+1 voters, f of them dead and not revoked, a restart, and a manifest | The handover waits, and `status` names the host. Revoking it or forcing the handover ends that |

The second is far likelier. In 4,000 simulated schedules a handover waited for an absent referee in 40, and in up to 31 places of those schedules no round was owed for it. It was taken since it is a wait with a way out, and two things keep it narrow.
A voter that is revoked or retired counts as the fault, so replacing a dead one is not held up. And a running host that rotates its key hands its referees' word to the next incarnation. Without that, each rotation
beside a dead voter stopped the rounds, which is why [an earlier attempt](bugs/KW10-stop-before-a-far-tally.md) was undone.

## Wrong guesses

Each of these showed in the simulator, in 1 to 5 of 4,000 schedules.

- **A restarted voter can judge what its referees show.** While a handover waits it cannot judge that term's records, so it never had its referees, and the handover waited for ever. Such a record now bars only a stop before it.
- **All have answered, so nobody knows more.** Voters that had not yet heard of their own new term were taken for lost disks, and ids were refused for a day.
- **Two new disks leave the third voter unable to trust its own.** It noted a loss where nothing was lost. Once all have answered, its own disk counts.
- **A voter that has compared its history may count its own word.** One whose clock was ahead as a term began doubts its disk again. It then took that doubt for a loss, and refused ids with no date for a day. That was 1 of 40,000.
- **Retries may back off to 10 s, since no round waits.** Undated ids and handovers now do.
- **A lock is as good as a record.** New voters called themselves whole while a tally was only in the old voters' locks. They now wait for that slot to close, unless it is stranded.

## What a second reader broke

A model that had written none of this found five more ways to save an id twice. `history/second_tally_test.go` has them.

| Way | Cause | Rule now |
| --- | --- | --- |
| N1's story, and then the clocks are put back 30 s | The slot of the start was worked out from the present reading, so the doubt moved back with the clock | It is the later of that and the reading at the start |
| A voter is installed late, a liar poses as new, another has a new disk, and the holder is cut off | Three blank disks took it for a first start, once the silent had had their time | Only a host that has never run, or has run since before the authority, does without the absent |
| The same, with a backup from before the first quorum | The first cure kept its note on disk | It is kept in memory |
| N1's story, just after a move: the new voters hear the liar, the restored voter and one that missed the tally | A host outside a term took a bare quorum of it | It asks as many as the restored voter would, until that one has heard its own referees. A first try went by a flag that the *new* term's answers could set |
| An opener with a new disk repeats an id that is over a day old | Voters ignored such ids, though they held the round | They refuse any that no mark covers, and any that is dated over a day ago |

To make every first start wait for all voters would end the second way too. It was not built: whoever commissions a mesh starts a part of it first, and undated ids would wait for the rest.

Two ways are left, and each needs the faults of N1 and one more. The clocks are put back past the tally *before* the restored voter starts: it then sees a plain restart and a new date.
Or a whole folder is restored from before its first start, and says that it has never run.

A second model tried to break the first of these. In one history C is dead, B has restarted, and the id is new. In the other A, B and C saved it under clocks that were ahead, while D was cut off. B and D see the same bytes in both.

| Try | Why it does not end the limit |
| --- | --- |
| B waits for its referees, whatever the date | In the first history three honest voters of four then save nothing |
| D, which saw its own clock go back, wants referees for the dates that come again | D's clock need not have been wrong. Where it was, a step back of four hours beside a dead voter would stop all rounds for as long |
| The date names the voters' incarnations, so that an id shows that it was made after B's start | That does tell the ids apart. But B also gives the *slot* a second tally when its time comes, under any new id, and gateways could no longer make one id without talking |

So B counts as a second liar, and the limit holds. It needs 3f+1 voters: with one more, two quorums share an honest holder. A host that comes to hold both tallies pages.

The simulator owes a round to an undated id only if every host is well. When it was made to owe one wherever the referees could be heard, 9 of 3,000 schedules failed.
In the three that were read, a colluder was a relay, and 6 s into the calm a restarted opener had yet to hear a referee. That stricter check waits for a quicker way round such relays.

## Batches

Schedules from seed 1, on the builds that followed those fixes. Each change to a start draws them anew.

| Schedules | Broke a promise |
| --- | --- |
| 10,000 | 3: a referee that was asked again only after 8 s, and two faults of the checker |
| 10,000 | 3: two messages that never arrived, and an id that waited over 20 ms for the old term's last slot, which the checker now allows |
| 10,000 | 2: the same messages. One was then fixed. The other seed was drawn anew, and its cause is not known |
| 10,000, twice | none |

A model-run outside check, with disks and electorates swapped under load, ran 15 times to its end on three builds. It found no lost tally and no id saved twice.
Five of the first ten runs failed: one on a follower ([YF2](bugs/YF2-gap-of-a-stranded-round-names-saved-tallies.md)), one on a stranded slot, and three because the check knew neither `unconfirmed` nor the cursor that `data_loss` offers. The last five passed.

## Cost

An id with no date waits or is refused in the cases that [the manual](../docs/rounds.md#motion-ids) lists. With one of four voters dead and another restarted, the slots just before the restart are no longer marked `unused`.
A round costs nothing more.

A voter whose disk was full when its referees answered judged their answers only 10 s later, and meanwhile gave neither a ballot nor a refusal. It now looks every half second:
`TestVoterWhoseRefereesAnsweredWhileItsDiskWasFullSoonGoesByThem`.

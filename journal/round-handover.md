# A stop that reaches no quorum

## Problem

The rule was that a host which stops at a slot signs nothing from there on, closing votes included. If the stop reaches no quorum,
it is tried again at a later slot, and any handover that results is true.

Random schedules of honest accidents (`TestEveryRoundGetsOneOutcomeThroughRandomAccidents`) left a slot overdue for ever in 21 of 2,000
seeds; all that were looked at lay at a change of term. More than a third had stopped at slot s, so the old term could not close it. The others had
voted in s, so they could not stop there. The new term began later, so it did not own s.

## Options

| Option | Why not |
| --- | --- |
| Release a stop once a later handover is known | A handover at s may exist unseen, and then both terms decide s |
| Let stopped hosts vote for a failure | With an unseen handover, the slot is failed for some readers and saved for others. A proposer could then repeat a saved motion |
| Try first whether a quorum would stop | It only narrows the window |
| Agree on the slot first | A second view change, with its own recovery rules |

## Chosen

The old term's agreement has a third value: *ceded*. A stopped host may endorse that, since it agrees with any handover that may exist. It may also
endorse a value that has a lock: the quorum that first endorsed it had not stopped, so no handover covers the slot. The commitment
to *ceded* is a handover of that one slot, and the new term then closes it. It reuses the view change and recovery whole (edc4f97).
All 2,000 seeds then passed.

It also lets a host that starts after a term was replaced act as if it had stopped everywhere, so a lost disk cannot undo a stop.

Later the simulator showed handovers held up by hosts whose clocks had been hours ahead. One such opener could get a stop
certified hours away, so voters now refuse a stop far ahead. And a ballot given in a future slot barred every stop below it, so only endorsements and
commitments now count.

## A backlog of terms

Seed 345960 at de29cd9 failed a round 6 s into the calm, with "its electorate is handing over". We suspected a stop that had reached no quorum, but every
stop had one. Eight manifests had piled up, and each handover waited 1 s, the place of the only honest opener behind two quarantined ones. The round fell in
term 7 of 9, and three voters that had restarted since rightly refused it.

One stop that skips to the newest term would be fastest, but a stop names one successor so that hosts with different manifests agree. Instead the queue
leaves out quarantined openers, and whoever collects a handover asks for the next at once. That took about 17 ms a term in this seed's mesh.

A stop no longer begins the next term by itself: see [term-boundaries.md](term-boundaries.md).

# "Cannot judge" must be the answer that nobody has to remember

A host stakes its standing on each verdict: calling a true proof false convicts it. Checks returned an error, and every error but one
marked kind meant "false". `VoteSlot` turned an unreadable manifest into a plain `false`, so one flipped bit in an old file, and a true early
vote from that term, got an honest host quarantined for good.

| Option | Outcome |
| --- | --- |
| Pass that one error on | Mends the example. The next check that drops an error convicts again |
| Have the chain note any failed read, and void the verdict | Worked through on paper. It covers manifests only, and hides the mistake in place of preventing it |
| A verdict type whose zero value cannot judge | Chosen. `Refuted` is for faults in the evidence's own bytes. `Failed` accuses only if the error says "invalid" itself |
| Need no old file | Chosen too, where it can be |

An authority's name, period and offset never change, and the newest manifest's history lists every key, link and term. So nine of the ten kinds are
judged without any old file. Only a forged vote needs its term's seat keys. Judging "as of" an earlier manifest used to rebuild that manifest, for a number
that a peer chose; it now only hides the later ones. The one check that can still rebuild runs beside the loop, and a neighbour that wastes it waits 10 s.

A second way to the same fault turned up on reading: the error of a damaged file was wrapped, and "unknown manifest" inside it would have
read as "this evidence names a manifest that its voucher lacked", which is false. The cause is now kept as text only.

A release can turn a verdict round too. Version 2 cannot read a ballot with a silent seat, so it calls a proof of its forgery false, and vouches for that.
Once version 3 read such ballots, that vouch convicted its honest signer. Exempting those vouches would have let the liar go. So the ballots have a kind of their own, which version 2 cannot judge.

## What damage in the simulator found

The guess was that proofs were the only place where this mattered. With unreadable manifests in the schedules, 2 of the first 1,200 panicked, in
working out the deadline of a stored round. Reading the other callers showed several that take "cannot read" for "is not there", such as the search for a
forced handover. And a deleted file was never mended, since setting it aside failed.

Mending each caller would leave the next one open. Unwinding the loop at the failed read would cover them all, but could store half of an event's writes.
So the daemon ends the incarnation before the batch's frames are signed, and a result of an unreadable term says "catching up". The simulator lets a host run on
for up to 20 ms, which is harsher than the daemon.

Whose word: a conviction rests on the culprit's own signatures and the operator's. A judge with an old or damaged disk says nothing.

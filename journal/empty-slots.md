# An "empty" that cannot turn out false

## Problem

A reader called a slot empty when a quorum had heard of no round and said, by their clocks, that the slot was over. In three simulated
schedules of a million (232512, 234653 and 513121 at de29cd9) all those clocks were 4 h ahead, and the slot saved a tally once they were right.
An archive takes an empty slot as settled, so it would have missed that tally for good.

Reading the code showed a second way, with no wrong clock. Endorsements are not synced. After a blackout between the endorsements and the
commitments, six of seven voters had forgotten the round and called the slot empty. The opener came back with its lock, and the closers saved it.
The simulator never drew this; `TestVotersThatMayHaveForgottenAnEndorsementCallNoSlotEmptyWithoutTheRest` does.

## Options

Only the last was built in full.

| Option | Why not |
| --- | --- |
| Never say empty | Archives stop at the first slot that is not settled |
| Take a later record as proof that the slot is past | Rounds are saved under wrong clocks too |
| Pledge every slot below a mark | One reading under a clock 4 h ahead locks the voter out for 4 h |
| Pledge the slots asked about | The same, once an auditor lists the gap. We built this as a planted bug: seed 87 at f2b8207 loses its round |
| Decide each empty slot by the view change | A value needs an opener's motion, and an idle authority would run an agreement for each slot read |
| Pledge the slots asked about that have really passed | Chosen |

## What has really passed

A 4 h jump of all clocks across a restart cannot be told from a 4 h blackout, so a rule that calls a blackout's slots empty at once must allow
a lockout. We wait instead. Each host keeps a second clock that gains only the time that it runs, and stores it every 10 s. A skipped slot is
pledged when that clock reaches it, so the true time has too. Once it reaches the jump's end, the host believes the jump. By then it has
lived through as many slots as it skipped, so believing costs at most as much again. The wait ends after a day, or a host that once booted in 1970, or a
network that was shelved for a year, would never settle its history.

Slots that a host lives through after a jump are pledged without waiting. Otherwise nothing recent would be empty for an hour after an hour's
blackout. If the clock was wrong, those slots are spent when their true time comes, as are the slots in which it voted.

A pledge must also bar a stop at or below its slot. Otherwise a new electorate, which has pledged nothing, could save a tally there.

## Forgotten endorsements

Syncing the note of a round before endorsing would close this, at one more sync in every calm round. The lease already says where a host may have
endorsed without one: up to 10 s of slots. Our first plan was never to pledge those, until we saw that it would stop every archive at the first blackout.

There the pledge is stronger: the voter refuses a tally to closers as well. That can leave a slot overdue for good, if a third have pledged
and a lock then turns up. So they give it only when the reader has heard from every voter that none knows of a round, or an hour after their start.
What is left needs a blackout within that window, and then a lock holder that lies or stays away, or a reader that lies. We prefer "do not act" to a false answer.

## The simulator had to be taught

With the pledge planted out, 20,000 schedules passed: a slot pledged under the second clock is seldom opened afterwards. A fault that
lists slots and then sets the clocks back 2.5 s shows it at seed 334 (f2b8207). Listings now also cover the round that the calm demands, which is what catches a lockout.

## Pledges that a reader could blur

Pledges were 256 spans that merged their narrowest gap when full. One host's 256 scattered reads made a voter report slots as pledged that it had never judged, so that
a slot read empty and was then saved. After a clock's jump the same merge bridged four hours of slots that were still to come.

| Option | Verdict |
| --- | --- |
| Exact spans that refuse when full | The same reader would stop all archiving. Not built |
| A row for each block of slots that is read | A reader could add 175 MB an authority, by reading back to 1970 (calculated). Not built |
| Pledge all that has passed, up to the slot asked about | Built. After clocks ran ahead, one read spent every slot lived under them, and `TestSlotListedAsEmptyNeverSavesATally` lost a round |
| Pledge from the first slot ever asked about to the last, within each unbroken run of the clock | Chosen. There is one span a run, so readers cannot add any |

Whether a slot is in use, or lies under a lease, is now judged at each answer, and not once when it is pledged.

## A jump is never believed for standing long

With archivers, every slot is read. Believing a jump after a day would then pledge and archive five years of slots, and lock the network out for five years. So that rule went.
A gap is now filled by running for as long, by most of a sample of voters who lived through it, or by a manifest's date. The second of those also lets a voter with a new disk pledge at once; it used to wait for a day.
A voter whose clock alone is ahead no longer pledges the slots that it lives through.

## What cannot be had

- **Slots spent under a quorum's wrong clocks.** A run in which all clocks are 4 h ahead, and one that really happens 4 h later, look the same to every host. In the second, a round must be saved and a passed slot
  must read empty, for good. So in the first those slots have their answers too, and a second would break T2 or T3.
- **Empty slots of an electorate that is gone.** A slot in which the lost voters saved a tally that nobody else heard of looks like one in which they did not. It reads `catching up`. Archivers pass it, since nobody will know more.
- **A lock that comes to light after some voters have renounced its slot.** With a quorum renounced, the slot is empty, and the lock's holder now drops it. With fewer, closers fail it once a quorum without the holder answers.
  Until then it is overdue, as is any slot of restarted voters without a quorum besides them. Syncing before each endorsement would remove renouncing, for a second sync in every round. We did not measure that.

## Reads left the rounds' calls

Surveys went out as calls, and spent the opener's floods and trees: a loop of reads at the acting host lost up to half of the rounds. They now go from host to host, signed, in the class of messages, and each asker has its own share.

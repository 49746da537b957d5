# KW9: an only voter that was restored from a backup failed a slot that it had saved

State: fixed

Known from [what-rounds-cannot-have.md](../what-rounds-cannot-have.md), and shown on real hosts by a model-run test. With no other voter, recovery needed no answer at all.

**Fix.** An only voter that restarts in a round closes it only if it holds the lock, or the opener has signed that it gave up. Otherwise the slot stays `overdue`, until a host that has the record shows it.
`TestOnlyVoterClosesNoSlotWhoseOutcomeItsDiskMayLack` shows it.

A restored only voter also called the slots since its backup `empty`, if no standby or archiver held them. It now finds by [its trace on its neighbours](NH2-only-voter-waits-for-absent-hosts.md) that it has lost a tally.
It pledges no slot from its last outcome to that start, and its next motion names the lost round. `TestOnlyVoterCallsNoSlotEmptyThatItsDiskHasLost` shows it.

**What was left in version 4.** An only voter with no standby or archiver loses its last rounds with its disk, and their ids can be saved again. `TestOnlyVoterSavesNoIDThatWasLostWithItsDisk` shows it.

**Why that seemed to have no fix.** The only copy of those ids is gone. A trace tells the voter that it has lost a tally, and not under which id, so a repeated id and a new one look the same.
It could only refuse every id for a day, and one lost disk would then stop an authority whose whole electorate is up. Traces could carry the ids, which was not tried. That would not cover a voter whose neighbours have lost them too.
With no neighbour that has a trace, a restored disk and a time without rounds are the same bytes.
So are a quorum that has lost its disks while all other holders are down, and [the first start of a network](KW15-sample-of-twelve.md).

**Cost.** Lost slots read `catching up` for good. On any other host `archive` stops at them, until `--from` skips them. A crash and a restored backup look the same, so a plain crash of an only voter that also opens leaves that one slot overdue for good, and its id taken.

**Fix of the rest.** With [dated ids](../referees.md), refusing costs no voting. A voter whose trace shows a lost tally refuses for a day each id that may lie there.
With no trace left on any neighbour that answers, the loss of an only voter's disk is more faults than its electorate can bear.

With a [voucher](../vouchers.md), an only voter closes the round in which its process died: `TestOnlyVoterClosesTheRoundInWhichItsProcessDied`.

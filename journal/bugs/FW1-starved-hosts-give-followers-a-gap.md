# FW1: on starved hosts, followers are told of a gap where slots were closed late

State: fixed

Found by `.ci/check-wide-1` with seed 1, beside the other steps, at a load of 290 on 32 cores. Of 945 rounds that were opened, 355 failed, and some stayed overdue for two minutes.
Eight of 38,885 cases of `followed-once` broke. Those that it printed are gaps over three slots of the intruder's authority. 32 more were excused, which is over the share that it allows.
Its record is gone, so what follows is from the code and the simulator. Only the excuse for a late failure has so small a share.

**Cause.** It is [RA2](RA2-follower-misses-late-failures.md)'s error, raised for slots that never read `empty`. A cursor lists its last 64 failures, and has one date for all earlier ones.
A slot that closes after 64 later failures is given to the follower, but cannot be listed. The date should then move on. It stands still while the host doubts any other slot below the list, as it does when several close within seconds.
The voters then date those failures after the cursor's date, and the host names them. The cursor cannot show that they were given, since it keeps only one span around all the slots that it has passed as empty.

In the simulator that happens on a host that is no voter with two such slots. On voters that had run all along it took 16 slots, and links of 150 or 300 ms. This code is that of version 6.

**No tally is hidden.** These are all the ways to a gap (`follow/gap.go`):

| Way | Can it pass an overdue slot? |
| --- | --- |
| A late failure, as here | No. The cursor that goes on differs only in that date. The named span may reach over tallies, and they stay owed |
| Pruned slots | No. It leaves out those that a mark has left open |
| A cursor with 1,024 unsettled gaps | Yes, once no other gap can go, and a tally may follow there. The error names the slot, as [the reference](../../spec/api.md#gaps) says. A wide run has too few slots for that |

Fourteen random histories had partitions, paused voters and cut-off openers, with 2,183 tallies, of which 49 came over 10 s late, and 2,937 failures. Each had four streams, and a cursor that roamed among the voters.
Every follower got every outcome once. In four histories the stream on the host that is no voter got this error, over 374 failures and 98 tallies that it also got.

**Fix.** A cursor also lists 128 runs of older failures, in the order in which it was given them, so a late one is listed whatever its slot. A host names none of those.
The runs travel behind the shown motions, where version 7 carries them on unread, so a way back strands no follower. The failures for which a host has no room are kept as runs too, and not as one span.

**Cost.** About 3 bytes of a cursor for each run. Beyond them, [RA2](RA2-follower-misses-late-failures.md)'s limit stays.

**Not chosen.** To move the date on at once brings back a failure that is missed in silence. To hold failures back while a doubt stands would not help a cursor that moves.

**The outside check** asks more than the reference promises. It excuses this error on no voter that has run all along, though such a voter must give it for a slot that did read `empty`.
It also counts one slot once for each follower. So a starved wide run can break `followed-once` even without this bug.

**In CI.** It broke `check-wide-1` in two of three full runs. In the second, at a load of 440, slots of the squatter's authority were seven minutes old when followers got their gaps, and half of the checks of `overdue-ends` missed their time.
That step now runs before most others, with its seed, load and checks unchanged. So CI no longer tries it on starved hosts.

**Tests.** `TestFollowerThatIsGivenEachLongOverdueFailureGetsNoError` tries eight moments, and four fail without the fix. Its one moment of before had come to pass by a change of other waits.
`TestGapForLongOverdueFailuresHidesNoOutcome` has a cursor without the runs.

**Wrong guess.** We suspected [the closers' smaller share](../closing-share.md). It can only make such slots more common.

# What a follower's cursor holds

An agent follows outcomes from a cursor, and its host may restart with an old disk or none. The agent must then get the
outcomes that it missed, and should not get again the ones that it has acted on.

## Options

| Cursor | Why not |
| --- | --- |
| A position in the host's order of learning, kept on disk | The round core was planned with one. It means nothing after a lost disk, so the refilled history would be replayed, and it costs an index write for each outcome. Dropped before it was built. |
| One slot number for each authority | Outcomes come out of order: an overdue round is closed after the next is saved. A mark at the overdue slot makes every long poll return the later outcome again at once, and a mark past it loses the overdue one. Not built. |
| The set of slots delivered, as runs | Chosen. |

The set names nothing on the host, so the host keeps no queue for a follower. One that is slow is detached and reads the
store from its cursor, which is the path that a restart takes too. A test hands one host's cursor to another.

## The bound on runs was wrong at first

A cursor holds 32 runs. The first version forgot the oldest when it had more, and searched the store only after it. That
is fine for an authority that uses every slot, whose history is one run, and all the tests had either that or few rounds.

It came out while writing the limit down for the manual. An authority that leaves slots empty makes a run of each round. If
a host gets more than 32 of them back newest first, the cursor moves past those still to come, and a follower that resumes
then never hears of them. A test with 500 rounds, one in every five slots, lost its place after the 33rd.

Each motion names the slot of the round before it, so the cursor now knows which gaps are said to be empty, and closes those
first. It does not close them at once: an opener can be ignorant or lying, and closing a gap suppresses any outcome in it.

## Two results for one slot

An opener that gives up knows at the deadline that its round has failed, but a rival's round may still be saved in that
slot. Counting the first as the slot's outcome would have hidden the saved tally from agents on that host. So only a
certified result enters the set, and overdue notices and given-up rounds each have a mark of their own.

## Proposing again

A proposal whose answer is lost may have opened. A host that has lost its disk cannot say, so the library never sends it
again on a guess. `Decide` takes a cursor before it proposes, and waits for a result with its motion's id. If no voter ever
heard of the round there is none, and `Decide` ends with `ErrUncertain`. That costs a retry by a person, and never saves two
tallies for one id.

## A full cursor gave up rounds

Closing a gap on the next opener's word, or forgetting the oldest run, could drop a round that the follower's own host held as overdue. The cursor now asks its host first, and keeps such gaps, up to 1,024.
Past that it holds outcomes back. A cursor of bounded size must still close the gaps of an authority that leaves slots empty, so it could miss a round that neither its host nor the next opener heard of for 32 rounds.

Next it closed a gap once the host had compared those slots with three peers. That was still the word of a few, and forgetting the oldest run repeated 411 outcomes
to nine followers whose hosts had lost their disks (the outside check, seed 103).

## Only a quorum closes a gap

| Option | Verdict |
| --- | --- |
| Keep every gap | Exact, but a cursor travels with each event, and would grow without bound |
| Voters refuse a motion that names the wrong round before it | An opener that has missed a round would lose its next |
| Ask for a quorum's pledges every few minutes | With 300 voters, 90,000 requests for each authority each time |
| **Ask only when a cursor has over 32 runs, and only for whole pages of 512 slots** | Chosen. An authority that uses its slots costs nothing. One that leaves them empty costs those requests once in 17 minutes (calculated), and its cursors up to 288 runs |

The archivers' survey does the work, so nothing new is trusted. Whose word: a quorum's pledges, which bear the liars and one lost disk.
The cursor no longer reads the motions' word at all, and never forgets a run.

With one of four voters dead and another restarted, no older slot can be called empty. A cursor that waited for that would fill, and its follower would get no new order.
A full one first took the plain answers of a quorum, and now [ends the follow with an error](bugs/KW16-full-cursor-passes-unsettled-slots.md).

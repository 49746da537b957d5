# What a cursor is owed

Seven bugs (XH4, XH9, XE1, XE2, XE6, XE7, XE8) left a follower short with no error, or gave it an error for nothing. Five paths brought it outcomes, and each decided for itself whom it served and when.

**Now** a place has a beginning and an end, and is owed all between that it has not been given (`follow/owed.go`). The end of a place that its agent has left is the start of the next term.
What a place lacks goes into a line of wishes, which outlives the poll that made it. A wish ends when a read brings it an outcome, or when all of it has been read.

| Option | Why not |
| --- | --- |
| Pass later terms' outcomes in silence, so that a left place needs no end | The same cursor may follow that authority by name next, and would have lost them |
| Store the end in the cursor | Version 5 refuses a cursor of a newer layout, so a way back would strand every follower. The end is found again from the manifests and the boundaries |
| Give each follower an identity, and a fair turn | Polls of one agent can carry different cursors. The slots are the only identity that matters |
| Take "no archiver holds it" as "it was empty" | That hides the loss of all archivers' disks. The next round's motion tells the two apart |

Two first tries failed. A wish that simply went on past slots on which the archivers were silent came back to them only after a day's slots, so every other such read now starts a wish over, and all start over when the silence ends.
A wish for "the next round" that included slots which had been read ended at once on those, and was made again without end.

The simulator now brings followers back after pruning, by polls and by streams, beside others (`schedule/absentees.go`). `.ci/check-planted` has it find XH2 and XH4.
A fetcher that favours polls, as in XE6, was caught by only one of 500 such schedules, so each schedule with a follower and a healthy bystander also tries a stream beside pollers there. That finds it.

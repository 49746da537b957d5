# ZA3: four late fixes of messages broke promises on real hosts, and are undone

State: fixed

Found by [the last outside check](../outside-check-8.md), in its part on messages: 5 hosts, and about 65 faults of disks, keys, clocks and moves in 150 s.

- **How it showed.** Messages that had arrived were called `undeliverable`, after their receiver's host had got a new key and lost its disk, and their sender had moved. In single runs two never arrived and became a gap, one was lost with both disks, and one pair stood still for a minute, to the end of the run.
- **Cause.** Not traced. A seed fixes the draws and not the timing, so a search among the commits gave no clear answer. The earliest build that failed has only the first of the four.

  | Build | Runs | Broke a promise |
  | --- | --: | --: |
  | Without them | 14 | 0 |
  | With one to all four | 25 | 7 |

- **Fix.** All four are undone, and kept as [a patch](../patches/narrower-bugs-of-messages.patch). Each had passed its own test in the simulator, and the bugs that they narrowed need rarer faults.
  They kept an orphan for each of over 512 sessions (WA2), made a moved receiver's new host a second witness (UA10), let the sender's host date a message after a reboot (KW6), and renewed a small deposit (WR6).
- **No test shows it,** and 14 runs do not prove that the older code is free of it.
- **Second readings of what those bugs leave.** WA2's loss needs two disks, but its silence is only costly to end. UA10 needs no lost disk with over 256 open sessions. KW6's two runs hold, unless the sender's host is in reach.

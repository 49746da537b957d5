# KL3: a flow needs over 5 s to get past droppers that pass floods

State: open

Found by running the mailbox's test of rings with four seeds, where CI uses two. That command is in [the list of open bugs](../../e2e/open-bugs/list.toml).

**Cause.** A dropper that passes floods leaves no trace of where it is, so a sender guesses paths until one answers. The number of tries is a matter of chance, and has no bound.

**Tried.** Seven copies of each try, where it sends three, on ten seeds. With three, the slowest message of a seed took from 1.5 to 4.7 s, so none failed in that build. With seven, nine seeds took up to 3.7 s and one took 9.3 s. It was not kept.

**A lead, not tried.** In `messages-past-droppers` a host wakes from a pause of 8 s, takes its own lateness for losses on every path, and moves to detours of 20 to 34 hops. One of its messages then takes over 5 s.

# Starting without asking, and twins without clocks

## The number

A start has to be above every earlier one, with an empty disk too. Asking neighbours first would make each start wait, and frames are
signed by the incarnation, so the question would need a channel of its own. The number is instead the clock in milliseconds, or one above
the disk's. It is too low only if disk and clock both went back. The first greeting then shows the higher one, and the host starts again.

## An earlier life, or a live twin?

A host that is shown a higher number of its own cannot tell which it is. Comparing start times trusts the clock that has just failed. A
probe with a timeout fails when the twin has taken the links that the answer needs. So each announcement names the newest incarnation
that it knew of, nonce included:

- One that names me began after me. I sign that I have seen it, and halt. The two statements name each other, which shows an overlap to
  anyone, without a clock.
- One that does not, I move past and name. If it is alive, it halts by the first rule.

A quick restart raises no alarm, because a dead process signs nothing. Two announcements alone are never passed on as an alarm, or anyone
could make one from an honest restart.

## Everyone starts at once

Each host hears every other's announcement. Checking them all is quadratic. Signature checks a host in the first 10 simulated seconds,
frames and audits included:

| Hosts | Each checked on arrival | Checked when it matters |
| --- | --- | --- |
| 800 | 906 | 127 |
| 1,951 | 2,068 | 127 |

The first announcement of a host is passed on unchecked. It is checked when it would shut a statement out, when another contradicts it, or
when a core asks. A forgery can thus fill an empty entry once, and costs one check to throw out. The first column is the same code with
that condition forced.

## A clock that was ahead

Voting below the announced first slot convicts, so a host that started hours ahead needs a new incarnation once its clock is corrected.
It first looked only when asked to vote. Random simulation (seeds 805, 2090 and 2600) showed it restarting as a round arrived, and missing
that round and the next. It now looks after every batch of events, and each second if a neighbour's clock was far behind its start.

## Three ways for a low start to go wrong

A start is below an earlier one if disk and clock both went back. The simulator and its traces showed three faults in the way back up.

**A full disk (seed 783 at de29cd9).** The host waited to sync the higher number before it restarted, and after 2 s its neighbours reported a twin.
Excusing it to the neighbours would have left it shut out, relaying nothing, until the disk had room. The restart is within one process, so the
number now goes over in memory, and nothing waits for the disk.

**A pause.** The alarm needed only two frames 2 s apart, and a host that was paused just after its greeting sends exactly that. We guessed this from
the code, and a test confirmed it. A gap now counts for 1 s at most.

**A start that only a motion recalls (seed 53923 at 6cf8d85).** A host started 4 h ahead, and later lost its disk. Its peers had restarted, so none held
that announcement, but two met a statement of that start again and shut the running incarnation out. Only announcements were ever shown to a host, so it
never learned why. A replay could do the same on purpose. Letting only announcements shut out was the smaller change, but other cores also keep
the highest incarnation that they have seen. Flooding the statement would let a liar make every host flood. So it is gossiped like an
announcement, once for each host, if 2 s pass without the real one.

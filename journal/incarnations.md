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

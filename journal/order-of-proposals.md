# The order of one agent's proposals

**The problem.** Version 7 kept a place for each unsaved id, and refused a passed one once. Model-run tests got an older "restore" saved last in six ways:
a restart ([IC1](bugs/IC1-restart-reorders-waiting-proposals.md)), a lost refusal, two tries at once, a named slot, `urgent`, and a move.

**The rule.** An id is passed once any that its agent gave later has a round. It then never opens. The mark is never taken back. Proposals that wait together for named slots count as given in the order of those.

## When may a passed id be proposed again?

| Option | Verdict |
| --- | --- |
| After one refusal, as in version 7 | A caller whose refusal was lost sends the same bytes as one that means to follow |
| After a minute | A caller that was cut off for longer gets through. A timeout would become an answer |
| Once the caller confirms the refusal | Only the Go library could, and a second process that tries the same id has heard nothing |
| **Never. The order is given again under a new id** | Works for any client. A program that proposed the same id again must change |

Since the caller may now give the order anew, the host says `aborted` only once it has caught up, and has looked the id up.

## Where are the places kept?

| Option | Verdict |
| --- | --- |
| On the host's disk, synced | Needed, but a lost disk or a move forgets them |
| Worked out from an id's date, and the agent's rounds since | Says nothing of an undated id that never opened. It also refuses ids that were dated early and given late |
| In the motion that passes them | Changes the evidence, which version 7 must still read |
| **Also on keepers:** the authority's first three voters and first two openers | Needs no change to clients or evidence |

The agent's host signs each copy. Unsigned ones would let a keeper have any id refused that it can guess.
A place is copied 50 ms after its arrival if it is still unsaved, and no round waits for that. It is offered until each keeper has confirmed it.
A host asks the keepers when it has caught up, and when an agent moves to it. Ids that are undated, or dated before then, wait for the answers.
They wait for a silent keeper for half a second, and for half a deadline more unless a voucher speaks for the disk. To wait for good would let one dead host stop an agent.

[OP1](bugs/OP1-order-is-forgotten-beyond-its-copies.md) is what that leaves.

## Cost

A waiting proposal costs a sync, a signature, and a small packet each way to each keeper.
One that opens at once shares the sync that its round needs anyway. But a disk does one sync at a time, so it can find another's under way.

Mean time in the simulator from a proposal until a voter shows its motion, over 40 rounds, in ms. Version 7 is in brackets.

| A sync takes up to | Alone | Just behind one that waits | Two syncs later |
| --: | --: | --: | --: |
| 1 | 2.5 (2.5) | 2.6 (2.5) | 2.6 (2.6) |
| 10 | 6.5 (7.3) | 8.1 (7.3) | 6.8 (7.1) |
| 100 | 25.8 (24.4) | 28.6 (24.2) | 25.5 (25.9) |

An opener that holds a lease waits for its disk for 25 ms at most.

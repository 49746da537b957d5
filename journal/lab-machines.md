# One run on many machines, with none in charge

## Agreeing without a leader

Every lab derives the keys, the manifest and the plan from the command line, and follows every event. It acts only
on its own hosts. A lab that dies then takes nothing with it but its hosts.

- Faults are a declared state. The lab works out each host's condition from all events in force, and the host is
  sent that whole condition. Overlapping faults, and faults that outlast a restart, need no code of their own.
- Targets are picked at an event's `at`, also when it then waits for `on`. Picking when the trigger arrives would
  let two machines pick in different orders, and so pick different hosts. Only `pick = "authorities"` waits, since it
  needs the acting host. Each machine records what it did, and the checker joins the accounts.
- Proposers share nothing. Each decides from its own host's results whether it is its turn, as it must in the field.
- The start time is only a lower bound. Labs tell each other when their hosts are ready, and each takes the latest
  time. A hard start would waste a whole run whenever one machine was slow to come up.

With one of six labs killed 9 s into a run, the other five finished, and the merged record showed a takeover in 4.2 s.

## Dealing hosts

Hosts are lined up between two far ends of the graph and cut in two by expected load, again and again. Single hosts
then move to where most of their neighbours are. With load taken as 2 plus a host's links:

| Graph | Machines | Links that cross | Busiest machine over the mean |
| --- | --- | --- | --- |
| grid800 | 2 | 30 of 934 | 1.00 |
| grid800 | 16 | 149 of 934 | 1.05 |
| grid800 | 50 | 288 of 934 | 1.05 |
| grid1951 | 50 | 437 of 2,375 | 1.05 |

The weights that a run uses for votes and messages are guesses, and have not been fitted to measured load.

## The lab got in its own way

- The first 800-host run with profiles had twelve late rounds, all in the last period. Hosts wrote their profiles
  as the measured part ended, while those rounds were still open. The machine was overloaded too, so that may not be
  the whole cause. Profiles now end after the rounds have settled.
- Samples are taken before a period starts, to keep them away from openings. Recorded at their true times, they made
  the checker interpolate at the start and stop short at the end, which by arithmetic hid 1% of a 10 s run's CPU. They are
  now recorded as of the period's start.

## What filled the records

We expected votes to. In 49 machines' records of thirty-quarantined.toml, 19.4 MB in all, votes were 1.8 MB and their
results 2.2 MB. The largest part, 4.6 MB, was the sets of messages reported `queued` and `acknowledged`: hosts skip
a receipt when a later one is ready, so the sets were full of holes. The checks use only their unions with the later
receipts. Storing those brought the same records to 14.3 MB, and thirty-central.toml's from 20.8 to 14.6 MB.

A manifest with regional electorates is 0.9 MB on grid800 and does not compress, so only three machines keep it.

# A random simulator with an attacker that hears everything

**Problem.** Two outcomes for a slot need several rare things at once: a lock that few voters hold, a crash at the wrong
instant, and a closer that lies. The rounds' own random test had accidents but no attacker, and passed.

**Design.** Whole nodes run, relay and audits included, with a stand-in for the signatures. A schedule costs about 40 ms of
CPU (9,000 in 335 s). The colluders do not follow a script. They read every reply that any host has sent, list the calls for which
they could now make certificates, and send a random one to random voters. A slot counts as decided as soon as they
*could* finish its record, so they need not be lucky enough to reveal it.

**Outcomes alone are too rare a symptom.** With only outcomes checked (`--outcomes-only`), four planted bugs got about 2,250
schedules each. Committing before the sync gave two outcomes once. The other three gave none. So the checker also holds each honest
voter to the rules that the safety argument uses, through restarts. That is what catches them:

| Planted bug | First seed | The simulator's complaint | States until the model finds a second value |
| --- | --: | --- | --: |
| a quorum one too small | 1 | a certificate of 2 hosts out of 4 | 15 |
| endorsing twice | 83 | two tallies endorsed in view 0 | 155 |
| committing before the sync | 21 | after a crash, a voter denies the lock that it committed to | 2,080,402 |
| an unsynced view change | 177 | after a crash, a voter answers from view 1, having reported view 2 | 384,118 |
| voting straight after an old-disk restart | 6 | a restored voter endorses in view 1, having reported view 2 | 5,634 |

The seeds are those of c98aacf. The model shows that each bug can really end in a second value.

**Catching those five proved less than it seemed.** Four more bugs were planted as a trial, and three passed over 2,100 schedules: a
closer may ignore the census's highest lock, recovery drops the lock that it is shown, and a stopped voter goes on voting. Honest closers
ended slots before a rogue could use them, and no rule covered these steps. With three more rules, and schedules in which only
rogue closers are heard, they showed at seeds 139, 89 and 129. The fourth, a recovering host that counts itself, gave two outcomes at seed 883.

A planted bug was also once "caught" by a mistake in the checker, so the script now asks for each bug's own symptom.

## What it found

In seeds 1 to 51,000, run on the code of the hour. The last two showed only past seed 20,000.

| Found | Kind |
| --- | --- |
| A rogue opener calls just before its slot begins. A voter replies, loses its disk, restarts in time, and votes again | safety |
| A reader whose clock is ahead lists slots as empty, and they are later saved | wrong answer |
| An opener whose slot has moved to a new term follows a rival there, and reports the rival's saved round as failed | wrong answer |
| A receiver loses its disk while the sender is revoked. After readmission a message is delivered again | wrong answer |
| A host that is revoked as it makes a call panics while it names the replies' routes | crash |
| One opener with its clock 4 h ahead gets a handover certified 4 h away, and locks the new term out | progress |
| A host that started with its clock ahead notices only at the next round, and misses it | progress |
| One of three honest voters has stopped, the other two propose a failure for ever, and the closers' rota skips the first | progress |
| A ballot leaves before the lease is synced. After a crash and a clock set back, the host gives a second one | pledge |
| The electorate shrinks to one host, which loses its disk and then calls an earlier term's saved slot empty | wrong answer |

Three complaints were first taken for limits and not bugs. The checker allows only the first ([changed tests](changed-tests.md)): a host that has signed in a slot hours ahead cannot
stop its term before then. The others have since been fixed: [a false "empty"](empty-slots.md) from wrong clocks, and [a false twin alarm](incarnations.md)
about a host with a full disk. The counts below were made with that alarm excused.

## A million schedules

Seeds 1 to 1,000,000 at 489a9ee gave 33 failures. Each fix was put on that commit and the seeds were run again. A fix can also turn
a run aside, so each of the first five causes has a test as well, which fails without it.

| Failures | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| 3 panics | 521089, 567755, 953578 | A record with too few signers left a blank claim in a batch of checks. The real signatures have the same type assertion, so a peer could crash a host | 209775c |
| 1 second outcome, 2 broken pledges | 996832; 528309, 790107 | A voter with 3 of 7 agents lost its disk, and took the word of everyone else. Its only fellow signers were two colluders with 2 of 7 | ae10460 |
| 15 slots never closed, 5 handovers stuck | 75899, 169725, 184197, 299114, 350400, 395016, 462995, 574787, 621830, 672282, 691263, 755232, 887361, 935185, 977553; 52119, 180682, 194282, 707540, 826949 | A voter that had left the electorate and restarted ignored the authority, though its old term still needed it | 02bcbdb |
| 3 saved slots listed as catching up | 29542, 268361, 609166 | A reader asked each voter for its page only once | ae10460 |
| 1 host never learned an outcome | 114851 | Its nudges kept to a link that had never come up, and so had never gone down | 9eb6499 |
| 2 refused messages | 71497, 75933 | The checker's mistake: a paused host got a request from the storm as it resumed | cb03e73 |
| 1 round overdue | 146633 | A 1 s deadline, no voter to spare, and a dropper beside one voter. A retry reached that voter by an honest path, but it answered along the named route through the dropper, and the next list came too soon to make it resend | 098f5aa |

Seed 146633 passed after 9eb6499, but that was only a different run. `TestVoterThatOnlyARetryReachesStillCommitsByAShortDeadline` rebuilds it, and at de29cd9 fails
for three of its nine link delays.

The same seeds at 3c21cdc, whose checker no longer excuses a false "empty", gave four failures. Seeds 232512, 234653 and 513121 led to
[pledges](empty-slots.md), and 345960 to [faster handovers](round-handover.md#a-backlog-of-terms).

**The heavy voter cost progress.** "Everyone else" was let stand in for a quorum so that electorates of two or three hosts survive a
restart. It is safe unless the restarted host and a tolerated set of liars are a quorum, which needs it to hold over a third of the agents.
A host cannot tell that its disk is old, so in such an electorate the choice is between a slot that stays overdue after any restart of that
host and a rare second outcome. We chose the first. It left a slot overdue in 4 of 3,000 schedules, against 3 unsafe runs in a million. The checker
now allows that case (117d837), and the manual lists it as a limit.

At cb03e73, seeds 3,000,001 to 3,070,000 gave no failure. The old rate would have given about two, so that is weak evidence. The million was not run again.

## After the pledges

No checker has a new excuse. Each batch took fresh seeds, on the code of the hour.

| Seeds | Commit | Failures |
| --- | --- | --- |
| 15,001 to 135,000 | 6cf8d85 | 1: seed 53923, [a host shut out by its own forgotten start](incarnations.md#three-ways-for-a-low-start-to-go-wrong). It passes with fef7739 put on that commit |
| 135,001 to 335,000 | fef7739 | none |
| 335,001 to 585,000 | 6a5e6bf | none |
| 585,001 to 715,000 | 3702c00 | none |

Faults as rare as the last ones, one in a million, could well hide in 580,000 clean runs. Their own tests are the evidence that they are gone.

## The model

The first model drew a call and then tested it. It did not finish three views in 70 s. One process for each voter and
view, with guards first, finished four views in 20.6 million states, but with no restart. Letting voters commit in one guessed
view gave 729,000, and still passed 35 million with one restart. Guessing the contested view too, and sending no call
whose reply is of no use, gave 31,665 states with no restart, 1.2 million with one, and 16.4 million with two (33 s, 2 GB).
Spin's `COLLAPSE` made that worse: 73 s and 2.8 GB. The price is that the reductions rest on an argument, which the file's header gives.

## Two faults of the simulated operator

Both came in 30,000 fresh schedules of 3bcdd310.

- Seed 72007111 called a tally lost that the last survivor had pruned 100 ms before both dead archivers were revoked. The check now looks at the moment of the revocation, and demands that a dead host had it.
- In seed 72019802 the operator publishes at a host that restarts just then, for a switch of releases, and takes that for a refusal. That is by a reading of the trace. It now tries again after a restart.

# A message leaves ahead of its sync

**Problem.** Version 4 wrote and synced each message before it left, to end [KW5](bugs/KW5-unwritten-message-given-up.md). That took a third of the messages' CPU, and a megabyte a second of each host's flash.
Nearly all of those rows were deleted 0.3 s later.

## Options

| Option | Result |
| --- | --- |
| Send at once, write what is unfinished after 750 ms, and count a crash as an old disk | A trial patch saved 35% of the CPU, and brought KW5 back: the receiver's host waits for a message that no disk has, gives it up, and then refuses its repeat |
| An append-only log for the outbox | Not built. Its estimate was 16%, and it still writes every payload |
| Send a second copy once the first is written | Not built. It doubles the traffic of just those flows that are slow |
| The receiver's host keeps no lasting trace of a message until it hears that it is written | Chosen |

Such a message can be handed over, but is not stored or acknowledged. When its channel ends, it is forgotten unless a reader has it. So after a crash both hosts are where version 4 would be, had the message never left.

Only a first try goes ahead, so none of the rules for repeats meets one. A start's first message waits for the sync that stores its life. A lane is written whole, and sends nothing new meanwhile, so one short record speaks for all that has left.

**Wrong guesses.** We first let a lone message on a quiet host go ahead too. The word that it is written then cost a packet each way, and `TestOnlyPathIsTakenBackAtItsFirstLateAnswer` failed. Such a one waits for its sync, as before.
That word also got past relays that drop all larger packets, so their paths seemed to work, and a flow needed 12 s to leave one. It now rides with the next message, or waits until all before it has arrived.

**Cost.** Without `Prompt`, `queued` comes up to 1.5 s later, or is skipped. A blackout now makes both hosts forget consumed messages more often, so a sender's `consumed` counts for a session that its host still knows,
and a gap that rests on a skip has `may_repeat`. A model-made second reading had found that mark missing after two restores: `TestSkipOverForgottenMessagesMakesNoUnmarkedGap`.

## What it gains

`floor-messages`, 48 hosts on 32 cores of a machine that ran nothing else. The two builds took turns, and the bare prototype ran after each.

| | Before | After |
| --- | --- | --- |
| CPU, ms a host a second | 64.1, 57.6, 50.2 | 40.3, 40.6, 45.3 |
| over the prototype's, where the goal is 2 | 5.0, 4.8, 4.8 | 3.2, 3.5, 3.7 |
| Written by the median host, kB/s in blocks | 1,029 to 1,039 | 88 to 90 |
| by the kernel's count | 3,724 to 3,746 | 74 to 88 |
| by the busiest host, in blocks | 1,805 to 1,823 | 814 to 819 |
| p99 of a message, ms | 275, 288, 288 | 243, 202, 250 |

The second build also has [the log's small pages](store.md#what-one-sync-costs). Without those, one run on 4 busy cores gave 45.4 against 30.0 ms, and the same blocks.
They alone took an idle host from 15.2 to 3.5 kB/s by the kernel's count, where the goal is 2. Of its 2.9 kB/s in blocks, about 1.2 store the steady clock every 10 s, and the rest is the audit log.

**What stands in the way.** In a profile of the hosts, the mailbox, the channel and the API now take about a quarter together, and the store under 1%.
The rest is frames, signatures, links, Go's scheduler and the lab's emulation. So the goal would be missed even if messages themselves cost nothing.
A tick's work on messages was then still one piece: see [mail-slices.md](mail-slices.md).

## Size

The package `mailbox` has about 5,590 lines, as in version 4. That is so only because parts have gone to packages of their own. With `rows`, `oldrows`, `lives`, `expiry`, `room` and `credit` it has about 6,750.

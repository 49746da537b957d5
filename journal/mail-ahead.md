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

## Size

The package `mailbox` has about 5,590 lines, as in version 4. That is so only because parts have gone to packages of their own. With `rows`, `oldrows`, `lives`, `expiry`, `room` and `credit` it has about 6,750.

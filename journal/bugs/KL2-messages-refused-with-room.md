# KL2: messages are refused, or expire, although a path has room

State: open

Found by the lab: in `unsolved/messages-under-an-exhauster`, in about 2,400 messages a run of `radio-bursts`, and once in three runs of `silent-relays`. Each sender is told.
The outside check sees it on hosts that are short of CPU: with messages taking 5 to 15 s, a path carried under 1 kB a second and was called full.

No fix was tried since f74d572. [mail-credit.md](../mail-credit.md) and [mail-queues.md](../mail-queues.md) have the rules that were tried before, and what each gained. The first case is in [the list of open bugs](../../e2e/open-bugs/list.toml).

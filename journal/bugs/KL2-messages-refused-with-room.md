# KL2: messages are refused, or expire, although a path has room

State: open

Found by the lab: in `unsolved/messages-under-an-exhauster`, in about 2,400 messages a run of `radio-bursts`, and once in three runs of `silent-relays`. Each sender is told.

No fix was tried. [mail-credit.md](../mail-credit.md) has what is known of the cause. The first case is in [the list of open bugs](../../e2e/open-bugs/list.toml).

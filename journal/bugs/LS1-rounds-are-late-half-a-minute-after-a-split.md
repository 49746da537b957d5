# LS1: on the thinnest links, rounds are late from half a minute after a long split

State: open

Known issue (Voting): On the thinnest links that `plan` accepts, rounds can be late from half a minute after a long split has healed.

Found by [a model-run check](../links-checked.md#the-split-on-real-hosts) on ten real hosts, in both of two runs. Rounds resumed at once, and 28 to 30 s later those of all four authorities became late.

It is not traced. No play shows it, so it has no test.

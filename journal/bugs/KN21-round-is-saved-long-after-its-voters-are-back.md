# KN21: a round was saved 95 s after its last voter was back

State: open

Known issue (late): After blackouts and a restored voter's disk, an overdue round can get its outcome over a minute after all voters are back.

Found by a model-run reading of the journal and the code, in [the outside check of version 7](../outside-check-7.md).

- **How it shows.** Of four voters, one was rebuilt and later restored, among four blackouts. One round was saved 130 s after it had opened. It was seen once, and not traced.
- **Where to look.** The closers' turns in `vote/round/closing.go`. Play those faults on four voters, and log each turn.
- **Test.** None, since no cause is known that a test could play, and a run of real hosts does not repeat. The outside check's seed 7112 showed it on real hosts, and has not been run again.

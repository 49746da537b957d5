# XE5: abandoned receive ends the later one

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** `Receive` times out at a paused host, and the agent calls again
- **How it shows.** The latest call is `aborted`: "another receiver has attached"
- **What is right.** The earlier calls end
- **Cause.** `internal/daemon/api/mail.go`: `Receive` attaches in whatever order the connections are read. It lacks the `awaitDeparted` of `Send` and `Exchange`
- **Fix.** A `Receive` attaches only if its caller is still there when the loop comes to it. See [abandoned-calls](../abandoned-calls.md).
- **Tests.** `TestSendOrReceiveThatWasGivenUpInAStallTakesNoEffect`.

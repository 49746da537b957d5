# XE5: abandoned receive ends the later one

State: open

Known issue (Sending messages): Abandoned receive ends the later one.

Found by a model-run test of version 5, on real hosts.

- **Steps.** `Receive` times out at a paused host, and the agent calls again
- **How it shows.** The latest call is `aborted`: "another receiver has attached"
- **What is right.** The earlier calls end
- **Cause, by reading.** `internal/daemon/api/mail.go`: `Receive` attaches in whatever order the connections are read. It lacks the `awaitDeparted` of `Send` and `Exchange`
- **Tests.** None yet.

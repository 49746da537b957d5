# XE8: a poll gets no backlog beside a stream

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** On a host outside the electorate one agent streamed, and another polled with no wait. The poller got none of the five rounds that it had missed, and no error.
- **Cause.** The host forgot what a poll lacked if a read was under way, and the stream kept one under way.
- **Fix and cost.** Those of [XE6](XE6-stream-never-gets-its-backlog-beside-pollers.md).
- **Tests.** `TestPollerGetsItsBacklogBesideAStream`.

# XE8: poll gets no backlog beside a stream

State: open

Known issue (Reading history): Poll gets no backlog beside a stream.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Default settings. On a host outside the electorate one agent streams, and another calls `Poll` with no `waitMs`. The poller is away for five rounds, and the host restarts
- **How it shows.** 0 of 5 in 120 s, and no error, while 63 newer ones come
- **What is right.** All five
- **Cause, by reading.** `follow/fetcher.go`: `want` returns while `busy`, which the stream keeps set, and `fetchMore` sees only attached followers. A poll that happens to be attached at that instant is served, so one who polls every second may get them by luck
- **Tests.** None yet.

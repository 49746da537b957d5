# XE6: stream never gets its backlog beside pollers

State: open

Known issue (Reading history): Stream never gets its backlog beside pollers.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault, default settings. On a host outside the electorate three agents use `Poll`. A fourth opens a stream, as the Go library does, with a cursor that is five rounds old
- **How it shows.** 0 of 5 in 120 s, and no error, while 63 newer ones come
- **What is right.** All five
- **Cause, by reading.** `follow/feed.go`: `fetchMore` serves the follower with the oldest `served`. Each `Poll` is a new follower with 0, so a stream never has a turn while they go on
- **Tests.** None yet.

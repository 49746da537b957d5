# XE9: earlier message arrives after a later one

State: open

Known issue (Sending messages): Earlier message arrives after a later one.

Found by a model-run test of version 5, on real hosts.

- **Steps.** One program serves two agents over one connection. While the host is paused for 0.3 s it sends "open", and ends. Its successor sends "close"
- **How it shows.** The receiver, which keeps its cursor, gets "close" and then "open"
- **What is right.** "open", "close", or "close" alone
- **Cause, by reading.** `internal/daemon/api/mail_order.go`: `departed` looks only at connections with the same `payer`, the credential of their first call. One agent alone gets the same if the call that it gave up was on a new connection and the next on an older one (29 of 30 tries)
- **Tests.** None yet.

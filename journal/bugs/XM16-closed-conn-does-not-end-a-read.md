# XM16: closed conn does not end a read

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** `Describe` waits for a paused host, and the program closes its `Conn`.
- **How it shows.** The call goes on waiting.
- **What is right.** `ErrClosed`.
- **Cause.** `read` (client/agent.go) does not tie its context to `Conn.life`, and `Close` closes only idle connections.
- **Fix.** Every connection that a `Conn` dials closes with it. That also ends the calls of `client.Service`.
- **Tests.** `TestClosingAConnEndsAReadOfAStalledHost`.

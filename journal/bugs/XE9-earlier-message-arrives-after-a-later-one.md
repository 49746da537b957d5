# XE9: earlier message arrives after a later one

State: partly fixed

Known issue (Sending messages): Over TLS, a message that the network holds up after its program has ended can follow one from the next program.

Found by a model-run test of version 5, on real hosts.

- **Steps.** One program serves two agents over one connection. While the host is paused for 0.3 s it sends "open", and ends. Its successor sends "close"
- **How it shows.** The receiver, which keeps its cursor, gets "close" and then "open"
- **What is right.** "open", "close", or "close" alone
- **Cause.** The host made a call wait only for closed connections that the same credential had opened. A call that was given up on any other could be read later.
- **Fix.** A `Send` is taken only if its caller is still there when the loop comes to it. What a program has left on an exchange is taken ahead of its agent's next call, or not at all. See [abandoned-calls](../abandoned-calls.md).
- **Tests.** `TestSendOrReceiveThatWasGivenUpInAStallTakesNoEffect`, and `TestProgramsThatGiveUpTheirSendsOnSharedConnectionsKeepTheirOrder`, which draws connections, credentials and sizes.
- **What remains.** A network can hide the close. The rule that we tried for that caused [BC1](BC1-slow-upload-is-taken-for-abandoned.md), and is gone. That bug's test gives the host the same calls, and wants the opposite answer.

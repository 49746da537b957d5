# XE9: earlier message arrives after a later one

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** One program serves two agents over one connection. While the host is paused for 0.3 s it sends "open", and ends. Its successor sends "close"
- **How it shows.** The receiver, which keeps its cursor, gets "close" and then "open"
- **What is right.** "open", "close", or "close" alone
- **Cause.** The host made a call wait only for closed connections that the same credential had opened. A call that was given up on any other could be read later.
- **Fix.** A `Send` is taken only if its caller is still there when the loop comes to it. What a program has left on an exchange is taken ahead of its agent's next call, or not at all. See [abandoned-calls](../abandoned-calls.md).
- **Tests.** `TestSendOrReceiveThatWasGivenUpInAStallTakesNoEffect`, and `TestProgramsThatGiveUpTheirSendsOnSharedConnectionsKeepTheirOrder`, which draws connections, credentials and sizes.
- **Over TLS** a network can hold the call up and hide the close. If the agent has meanwhile begun to send on another connection, the host first has the caller's machine acknowledge a new byte (`api/knock.go`). `TestSendThatANetworkHeldUpDoesNotFollowItsSuccessors` and `TestOvertakenSendIsTakenOnlyFromALivingCallerThoughClosesAreLost` show it.
- **Cost.** Such a send waits 20 ms, a round trip and the caller's delayed acknowledgement. An agent that spreads plain `Send` calls over several TLS connections pays that for most of them.
- **Bounds.** A proxy that keeps an ended program's connection open is a program that is still connected: [YM1](YM1-turn-given-twice.md).

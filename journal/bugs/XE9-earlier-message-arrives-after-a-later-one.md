# XE9: earlier message arrives after a later one

State: partly fixed

Known issue (Sending messages): Behind a proxy that holds up a program's last message and keeps its dead connection open, that message can follow its successor's.

Found by a model-run test of version 5, on real hosts.

- **Steps.** One program serves two agents over one connection. While the host is paused for 0.3 s it sends "open", and ends. Its successor sends "close"
- **How it shows.** The receiver, which keeps its cursor, gets "close" and then "open"
- **What is right.** "open", "close", or "close" alone
- **Cause.** The host made a call wait only for closed connections that the same credential had opened. A call that was given up on any other could be read later.
- **Fix.** A `Send` is taken only if its caller is still there when the loop comes to it. What a program has left on an exchange is taken ahead of its agent's next call, or not at all. See [abandoned-calls](../abandoned-calls.md).
- **Tests.** `TestSendOrReceiveThatWasGivenUpInAStallTakesNoEffect`, and `TestProgramsThatGiveUpTheirSendsOnSharedConnectionsKeepTheirOrder`, which draws connections, credentials and sizes.
- **Over TLS** a network can hold the call up and hide the close. If the agent has meanwhile begun to send on another connection, the host first has the caller's machine acknowledge a new byte (`api/knock.go`). `TestSendThatANetworkHeldUpDoesNotFollowItsSuccessors` and `TestOvertakenSendIsTakenOnlyFromALivingCallerThoughClosesAreLost` show it.
- **Cost.** Such a send waits 20 ms, a round trip and the caller's delayed acknowledgement. An agent that spreads plain `Send` calls over several TLS connections pays that for most of them.
- **What is left.** A proxy acknowledges that byte itself. If it passes on no close, the host gets the same bytes as from a living program on a slow line, whose batch must be taken. Dropping such batches was built, and caused [BC1](BC1-slow-upload-is-taken-for-abandoned.md). Only an answer from the program itself could tell the two apart. The API has no such question, and a plain call could not answer one.
- **Expected failure.** `TestSendThatAProxyHeldUpDoesNotFollowItsSuccessors`.
- **Without the fix,** the test that draws connections failed 5 of 5 times.

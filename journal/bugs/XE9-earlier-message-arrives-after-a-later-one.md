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
- **A proxy** acknowledges that byte itself. So a remote batch is sent back if another program has since connected and sent to the same receiver, and its own is not known to have run since (`api/successors.go`). Its repeat on that connection, or in its session, is taken whatever has passed it, which keeps [BC1](BC1-slow-upload-is-taken-for-abandoned.md) away. `TestSendThatAProxyHeldUpDoesNotFollowItsSuccessors` and `TestLivingProgramGetsPastANewerOneOnItsConnectionOrInItsSession` show it.
- **Its cost.** When a pool of TLS connections grows, each older one may get one `resource_exhausted`. A batch with `written_ms` is sent back only if it was written before the newer connection.
- **Not covered,** as the manual says: two programs that were connected at once. On HTTP/2, so is a second call that a proxy lets go over 10 s after the first, or one with the very same messages.
- **Without the fix,** the test that draws connections failed 5 of 5 times.

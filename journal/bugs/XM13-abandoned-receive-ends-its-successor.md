# XM13: abandoned receive ends its successor

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host stalls for 1 s. The agent's only JSON receiver times out, hangs up, and calls again.
- **How it shows.** The later call gets `aborted`, "another receiver has attached", in most tries.
- **What is right.** The later call stands.
- **Cause.** `Server.post` (api/share.go) runs a call whose caller has left, and `poll` (api/mail.go) attaches it, in any order. `Propose` checks for that, and `Receive` does not.
- **Fix.** A `Receive` attaches only if its caller is still there when the loop comes to it. See [abandoned-calls](../abandoned-calls.md).
- **Tests.** `TestSendOrReceiveThatWasGivenUpInAStallTakesNoEffect`.

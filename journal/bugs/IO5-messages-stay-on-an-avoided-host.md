# IO5: a running stream of messages stayed on an avoided host

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** A minute after `--avoid`, 40 of 40 messages still crossed it, and `route` showed that path.
- **Cause.** A channel chose its way by round trips alone, and each answer made the router take that path back.
- **Fix.** The router takes back no path through an avoided host while it has another. A channel takes any clean path that answers, and then forgets those through avoided hosts. It falls back on them in an outage.
- **Test.** `TestRunningStreamLeavesAnAvoidedHostAndUsesItOnlyWhileNothingElseWorks`

# XU10: second try skips the checks of publish

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Call a switch off, and try it again while two of five voters are off, one of them with no binary
- **How it shows.** `publish` takes it
- **What is right.** It refuses, as at a first try
- **Cause.** The second try `Undoes` the calling off, so `change/release.go` `goesBack` is true. By reading, that also skips the check for a waiting handover
- **Fix.** Only a marked way back (XU6), or the opposite of a switch that hosts can fall back from, skips the checks. The office tells a second try from a way back by the manifests before it.
- **Cost.** After a way back that version 5 drafted, the next try still skips them.
- **Tests.** `TestNoHostFallsBackFromAWayBackAndTheNextTryIsJudgedLikeTheFirst`.

# XU10: second try skips the checks of publish

State: open

Known issue (Recovering and upgrading): Second try skips the checks of publish.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Call a switch off, and try it again while two of five voters are off, one of them with no binary
- **How it shows.** `publish` takes it
- **What is right.** It refuses, as at a first try
- **Cause, by reading.** The second try `Undoes` the calling off, so `change/release.go` `goesBack` is true. By reading, that also skips the check for a waiting handover
- **Tests.** None yet.

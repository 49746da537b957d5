# XU3: passing fault strands a host on the old release

State: open

Known issue (Recovering and upgrading): Passing fault strands a host on the old release.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Long after a switch, a settled host cannot start for 20 s, here for a slip in `config.toml`. The file is mended
- **How it shows.** **It runs the old release for good,** and blames the new build. No restart helps. If the releases differ in protocol, it is cut off
- **What is right.** It runs the manifest's release
- **Cause, by reading.** `launch/child.go` `judge` counts every exit against the build. `upgrade/record.go` `Launch` then calls `try` whenever the *old* build has died three times, so all of `maxTries` go within seconds, and `mayTry` stays false
- **Tests.** None yet.

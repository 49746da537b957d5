# XU3: passing fault strands a host on the old release

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Long after a switch, a settled host cannot start for 20 s, here for a slip in `config.toml`. The file is mended
- **How it shows.** **It runs the old release for good,** and blames the new build. No restart helps. If the releases differ in protocol, it is cut off
- **What is right.** It runs the manifest's release
- **Cause.** `launch/child.go` `judge` counts every exit against the build. `upgrade/record.go` `Launch` then calls `try` whenever the *old* build has died three times, so all of `maxTries` go within seconds, and `mayTry` stays false
- **Fix.** When the old build dies too, `Record.Launch` returns to the new one and forgets its tries. A host that went back with no try counted tries again by itself. A settled build that says why it cannot start takes back its own count and exits with 78, which works under version 5's launcher too.
- **Cost.** Version 5's launcher starts such a build again each second, and does not end. It also still spends the tries of a host that has not settled, so replace it after the upgrade.
- **Tests.** `TestFaultThatEndsBothBuildsCountsAgainstNeither`, `TestSlipInTheSettingsIsNotHeldAgainstABuildThatHasSettled`.

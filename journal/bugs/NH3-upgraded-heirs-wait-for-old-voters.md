# NH3: After an upgrade, a new disk waits for former voters that were switched off

State: open

Found by a model-run test of the changes to history.

**Cause.** An earlier release's disk does not show that it has copied the former term, so nobody answers for that term until its voters have been heard or revoked. It is a cost of [FH1](FH1-moved-authority-leaves-its-history.md), and a step of the upgrade avoids it. No fix was tried.

It has no test yet, since that needs an earlier release's build.

# TC6: a running host that got a new machine lost its queued messages, with no gap

State: fixed

Found by a model-run test of the operator's tools, on real hosts. The receiver's host was down, and `publish` took the manifest with `--readmit`.

**Cause.** Only a host that was retired, or lost an agent, was asked what it alone held.

**Fix.** A host whose key is replaced other than by a rotation counts as leaving, and is asked too. One that is quarantined is not.

**Test.** `TestHostGetsNoNewMachineWithAMessageThatOnlyItKnowsOf`.

**Cost.** A stolen host that still runs can hold its readmission up, and must be revoked first.

**What that left.** An old machine that gives no answer counts as a lost disk ([KW8](KW8-queued-on-a-lost-disk.md)), even if the publishing host is the one that is cut off. A dead relay can cut off every host, and a refusal would then bar its replacement.

**Second fix.** `publish` refuses at a host that reaches neither the old machine nor most of the others. The hosts behind a dead relay get the manifest from its new machine.

**Tests.** `TestHostThatIsCutOffReadmitsNoSilentHost`, `TestHostThatIsCutOffGivesNoSilentHostANewMachine`, and `.ci/check-fleet`.

**What no host can tell.** An old machine that is silent while `publish` asks looks the same as one that is destroyed. Waiting would bar every replacement of a dead machine, so that case stays with KW8.

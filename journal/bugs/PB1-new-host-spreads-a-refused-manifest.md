# PB1: a new host spread a manifest that every running host had refused

State: fixed

Found by a model-run test of the operator's tools, on real hosts. One manifest replaced both archivers' machines. The voters refused it, `deploy.yml` started the new archivers with it, the old ones halted, and pruned tallies could not be read.

**Cause.** Only `publish` asks whether the last copies stay. A host that starts with a manifest spreads it, and its neighbours must take it, or they would split.

**Fix.** `deploy.yml` starts stopped hosts on the manifests that they hold, then publishes, and starts no new host with a manifest that a running one has refused. `draft` refuses to bring in a host while it retires every possible holder, which it can tell from the manifests alone.
`manifest install` leaves the note `by-hand` in a host's folder, and the host says so in its greeting. A neighbour that lacks such a manifest runs the checks of `publish` before it takes it.
What a neighbour has checked, or an operator has published, spreads unchecked as before, so the mesh does not split. [RC2](RC2-lagging-host-refuses-what-the-mesh-runs-on.md) and [RC7](RC7-old-voters-refuse-an-override.md) have the exceptions.

**Tests.** `TestNoNewHostIsGivenAManifestThatRetiresTheLastHolders`, `TestMemberIsGivenByHandOnlyWhatNeedsNoJudgeOrWhatItCannotDoWithout`, `TestLastHoldersAreNotRetiredByAnythingThatCanBeSigned`, and `.ci/check-fleet`.

**Cost.** Replacing all archivers takes two manifests, even if nothing has been pruned. A link over which such a manifest goes is dialled twice, and stays down while the neighbour refuses.

**Failed attempt.** At first one running host that took the manifest was enough, and stopped hosts got it by `manifest install`. A host that was cut off took it, and `--limit` left out all that could refuse (PE2).

**What that left.** An operator can stop every host and install the manifests on each, and then nobody is left to ask. `manifest install` refuses the one case that a stopped host can be sure of: all archivers go at once, and its store shows pruning
(`TestMemberIsGivenByHandOnlyWhatNeedsNoJudgeOrWhatItCannotDoWithout`, `TestLastHoldersAreNotRetiredByAnythingThatCanBeSigned`). If heirs were named first, its disk is the same whether they have copied while it was down or have never run.
To refuse then too would stop the manual's way of starting a host that lags. The retired hosts keep their disks, and can be readmitted.

**Second fix.** The question comes before the signatures: `sign` wants a running host's clearance in any manifest that retires a host, so a signed one is safe wherever it is installed. The note `by-hand` is gone, and so are its tests. One that an earlier release has signed is left out by `install`, and judged by `publish`. See [one-door](../one-door.md).

**Tests.** `TestLastHoldersAreNotRetiredByAnythingThatCanBeSigned`, `TestManifestThatRetiresTheLastHoldersIsNotInstalledOnEveryStoppedHost`, `TestNewcomerBringsNothingPastPublishUnlessThisHostIsCutOff`.

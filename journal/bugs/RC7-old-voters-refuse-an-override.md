# RC7: old voters refused a forced handover for good, and each slot got two tallies

State: fixed

Found by a model-run test of the operator's tools, on real hosts. The fix of [PB1](PB1-new-host-spreads-a-refused-manifest.md) caused it.

**How it showed.** After a blackout the operator installed an override by hand, which also retired a destroyed voter. The other three came back, refused it at each greeting, and voted on among themselves.

**Cause.** A manifest that came by hand had to pass the checks of `publish`, whatever else it said, and hosts with no link to the mesh could not pass them.

**Fix.** No check holds up an override. A host that would refuse a manifest reads on, and takes it if a later one forces a handover. [RC2](RC2-lagging-host-refuses-what-the-mesh-runs-on.md) has the rule for hosts that are cut off.

**Test.** `TestNoRefusedManifestHoldsUpALaterOverride`.

**Cost.** An override that is installed by hand carries the manifests before it through unchecked.

**Failed attempt.** At first revocations were exempt too: see [RC11](RC11-revocation-carries-a-refused-retirement.md).

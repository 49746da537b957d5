# RC2: a restored host refused for ever a manifest that the whole mesh ran on

State: fixed

Found by a model-run test of the fix of [PB1](PB1-new-host-spreads-a-refused-manifest.md), on real hosts. That fix caused it.

**How it showed.** All hosts were stopped, and got a manifest by hand that retired a spare one. Later one was restored from its backup, and never linked again.

**Cause.** The others all kept their notes, since none had checked the manifest. So the restored host had to ask the mesh, and needed the manifest to get a link.

**Fix.** A host that stays under the manifest, and is cut off from most hosts, has nobody to ask. It takes the manifest together with the note, so that its own neighbours ask.
A host that has only just started waits, and one that the manifest retires always asks.

**Tests.** `TestHostThatMissedAManifestWhichAllOthersGotByHandCatchesUp`. A reading found that a note which could not be written passed for written at the next try. Its test went with the note `by-hand`.

**Cost.** While no side of a split mesh has most hosts, a manifest that `publish` would refuse can spread among those that stay. The holders that it retires refuse it, and run on with no link.

**Failed attempt.** At first a host dropped its note once it had reached most hosts for some time. That did nothing for old voters who come back to a smaller mesh, and was deleted.

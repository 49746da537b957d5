# RC2: a restored host refused for ever a manifest that the whole mesh ran on

State: fixed

Found by a model-run test of the fix of [PB1](PB1-new-host-spreads-a-refused-manifest.md), on real hosts. That fix caused it.

**How it showed.** All hosts were stopped, and got a manifest by hand that retired a spare one. Later one was restored from its backup, and never linked again.

**Cause.** The others all kept their notes, since none had checked the manifest. So the restored host had to ask the mesh, and needed the manifest to get a link.

**Fix.** A host drops its note once it has reached most of the hosts that the network has ever had, for as long as a report of a lost link takes to be repeated.

**Test.** `TestHostThatMissedAManifestWhichAllOthersGotByHandCatchesUp`.

**Cost.** A manifest that is installed by hand on most hosts now halts the holders that it retires, where they used to run on with no link. Their disks stay.
A network that has retired half of its hosts keeps its notes, and a host that lags there needs `manifest install`.

**Rejected.** A host that can ask nobody could take the manifest. But after a blackout every host is in that state for a moment.

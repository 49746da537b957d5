# IC2: after any manifest, one frozen relay made rounds miss

State: fixed

Found by a model-run test of real hosts. With voters in 20 authorities, 17 to 37 of 60 rounds were late or failed, against none under manifest 1.

**Cause.** A voter signs under its term's manifest, and a reply was shortened only if it named the newest. Whole replies are flooded from the spare 4 KiB a period.
No measurement had run under a second manifest.

**Fix.** A reply that fits its call's template is short, and is paid for as the opener's, whatever manifest it names. A routed one carries its own number.
A flooded ballot takes its bundle's, which binds the voter as well, so it still shares the bundle's signature. Only under a rotated key does it travel whole. No format changed.

**Tests.** `TestFloodsCarryAsManyRoundsUnderALaterManifest` saved 0 of 100 rounds in time before. `TestRoutedRepliesAreAsShortUnderALaterManifest`.
The lab's `mesh.manifest` starts a scenario under a later manifest, and drawn scenarios use it.

**Not chosen.** Short forms with the term's number would cost the opener a signature for each flooded ballot. Ballots that always name the newest manifest could not be checked by an opener that lacks it.

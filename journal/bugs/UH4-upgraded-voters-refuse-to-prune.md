# UH4: after the upgrade, one dead voter made all the others refuse `prune`

State: fixed

Found by a model-run test of the fix of [TC4](TC4-prune-after-an-override.md), which caused it, on real hosts.

**Cause.** Version 3's disks do not say which terms they hold whole, so each voter of an authority with a second term counted as never having compared.

**Fix.** One that has lost nothing and took part in every term needs no comparison for that, unless a term was forced.

**Test.** `TestUpgradedVotersOfEveryTermPruneThoughTheyCannotFinishComparing`.

**Cost.** None. A voter that joined later still waits.

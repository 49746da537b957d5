# PB4: `publish` retired former archivers that held the only copies

State: fixed

Found by a model-run test of disks and moves. An authority's voters were gone, and its archivers were off when others were named. The guard also refused the retirement once it was safe.

**Cause.** The guard asked only the present archivers. They had copied nothing, which passed for "it saved none".

**Fix.** It asks each present or former archiver that is retired. Each must answer, and hold no later round than an archiver that stays and has refilled.
The voters' word counts only if they have the earlier terms' rounds.

**Test.** `TestFormerArchiversAreRetiredOnlyOnceANewOneHasCopiedFromThem`.

**Cost.** One more field in an answer. Where the voters are gone, a former archiver that is off must be started or revoked.

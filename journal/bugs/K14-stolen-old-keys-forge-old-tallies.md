# K14: stolen old keys forge old tallies

State: limit

Known issue (Dealing with an intruder): Whoever steals a quorum's old keys can forge tallies for the time of those keys. Keep your own archive.

Found by a model-run review of version 5's manual, journal and tests.

**Why it stays.** In one run a quorum signs a tally. In another a thief signs the same bytes with its keys, before the operators replace them. A verifier has the same tally and manifests in both. That is more stolen hosts than the brief allows.

**Not tried.** A manifest that replaces keys could carry a digest of their history, and evidence a path to it. That would stop a thief who comes later, but all evidence that was exported before would have to be exported again.

**Tests.** `TestReplacedKeysForgeNoTallyOfTheirOwnTime` is expected to fail, and `TestReplacedKeysForgeNoLaterTally` is its control.

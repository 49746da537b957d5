# PK2: a boot with an unset clock erased the list of suspects

State: fixed

Found by a model-run reading of the new code, before any release had it.

**Cause.** A host dropped each sighting that was over a day from its clock, either way. A machine with no battery boots in 1970, so it dropped all, and stored that. After a blackout nobody named the suspect.

**Fix.** A sighting from the future goes only if the clock has about reached the newest manifest's date. A clock that runs over a day ahead still erases them.

**Test.** `TestSuspectStaysListedThoughHostsBootBeforeTheirClocksAreSet`.

# FH12: a forced handover that came late undid saved tallies

State: fixed

Found by model-run tests of the operator's tools. The old voters worked on while the manifest waited for its signatures. Published at a host that was no old voter, it spread, and
the new term began at the operator's slot: the tallies since read `empty` on the new voters. Only the API call checked for them, and only among its last 32 results.

**Fix.** The override now takes the place of the old quorum's stop, and of nothing else. Old voters that have the manifest stop at its slot. The new quorum certifies its start
as in any handover: at the operator's slot if that has not begun, and otherwise in the next that has not (`round/override.go`). The boundaries give the slots between to the old term.
So it no longer matters where or when the manifest is installed. The call still refuses, and now looks at every slot since.

No new field was needed. A verifier with only the manifests already said "cannot judge" from the forced slot on, and one with boundaries goes by them. A manifest of the first layout keeps its old meaning.

**Tests.** `round/override_test.go`.

**Cost.** A forced term whose slot has passed begins up to two slots later. The slots between belong to the lost electorate, so nobody can call them empty.

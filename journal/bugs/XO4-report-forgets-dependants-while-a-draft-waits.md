# XO4: a report took a draft to be in force

State: partly fixed

Known issue (Dealing with an intruder): `qmesh incident` can leave out hosts that depended on the culprit, if a manifest that gave them another link was published over 30 days after it was drafted.

Found by a model-run test of evidence and watching.

- **How it showed.** It named no dependants, and exited with 0.
- **Cause.** Only the drafting of a manifest is dated.
- **Fix.** Dependants under the manifests before those drafted up to 30 days before the first date are named as lacking. A whole fix needs a record of when each came into force.
- **Cost.** Such a report exits with 1 even if the manifest was published at once.
- **Tests.** `TestDraftThatMayNotBeInForceHidesNoDependants`, and the expected failure `TestDraftThatWaitsForMonthsHidesNoDependants`. The case `report-forgets-dependants-while-a-draft-waits` passes.

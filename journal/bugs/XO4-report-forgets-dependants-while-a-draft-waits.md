# XO4: a report took a draft to be in force

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** It named no dependants, and exited with 0.
- **Cause.** Only the drafting of a manifest is dated.
- **Fix.** The dependants under every earlier manifest are named, with the late publishing on which that rests. They count as lacking if the draft was under 30 days old at the first date, and are otherwise listed as `unvouched`.
- **Cost.** Within those 30 days a report exits with 1 even if the manifest was published at once.
- **Tests.** `TestDraftThatMayNotBeInForceHidesNoDependants`, `TestDraftThatWaitsForMonthsHidesNoDependants`. The case `report-forgets-dependants-while-a-draft-waits` passes.

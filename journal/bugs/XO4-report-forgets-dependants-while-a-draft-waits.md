# XO4: a report took a draft to be in force

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** It named no dependants, and exited with 0.
- **Cause.** Only the drafting of a manifest is dated.
- **Fix.** The dependants under every earlier manifest count as lacking, with the late publishing on which that rests. A first fix did so only for 30 days after the draft, which was a guess.
- **Cost.** A report on a host that once had more dependants exits with 1, unless `--since` goes back to that time.
- **Tests.** `TestDraftThatMayNotBeInForceHidesNoDependants`, `TestDraftThatWaitsForMonthsHidesNoDependants`.

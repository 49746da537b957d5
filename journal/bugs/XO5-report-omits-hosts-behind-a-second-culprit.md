# XO5: a report counted on a way through another culprit

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** It named no dependants.
- **Cause.** Only one host was taken out of the graph.
- **Fix.** Hosts that were convicted by the last date are taken out too.
- **Cost.** None that is known.
- **Tests.** `TestHostsBehindAnEarlierCulpritAreDependants`. The case `report-omits-hosts-behind-a-second-culprit` passes.

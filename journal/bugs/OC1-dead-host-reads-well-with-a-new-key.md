# OC1: a dead host read well when it got a new key

State: fixed

Found by [a model-run check of the clients' record](../outside-check-7.md). Version 6 has it too.

- **How it showed.** A host was stopped, and then readmitted. For 0.5 to 3 s `status` did not list it, and the spare was one too high.
- **Cause.** A new key ends the host's incarnation. The watch took that for a restart, and dropped its neighbours' word that they had lost it.
- **Fix.** Only a restart drops that word.
- **Cost.** A host that starts under its new key may read as down until a neighbour's next report.
- **Test.** `TestDeadVoterStaysDownWhenItGetsANewKey`.

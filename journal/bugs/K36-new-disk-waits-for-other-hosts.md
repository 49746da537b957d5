# K36: a new disk waits for other hosts

State: limit

Known issue (Recovering and upgrading): A host with an empty disk neither votes nor delivers until enough others are heard. In a mesh of three that takes both.

Found by a model-run review of version 5's manual, journal and tests.

**The two runs.** A host with an empty disk hears one neighbour, which shows no proof. In one run that neighbour is honest and the rest are down. In the other it is a proved culprit that cuts the host off.
The host sees the same, and must not believe the culprit, so it [waits for more](../blank-hosts.md).

**Tests.** `TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.

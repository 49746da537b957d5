# K45: a report judged one host alone

State: fixed

Found by a model's reading of the manual.

- **How it showed.** Two culprits that could tip a round only together were each reported to have tipped none.
- **Cause.** Only the one host's votes were varied.
- **Fix.** If there is an alarm against it, and it did not tip a round alone, the votes of the other proved culprits in that tally are varied with its own. A damaged file of an archive still stops the report with status 2 and its name, as it should.
- **Cost.** None that is known.
- **Tests.** `TestIncidentShowsARoundThatTwoCulpritsTippedTogetherAndDoubtsTheirArchive`.

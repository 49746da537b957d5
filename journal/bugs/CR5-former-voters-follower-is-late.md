# CR5: a former voter's follower got a tally only after its deadline

State: fixed

Found by a model-run test of followers, on real hosts.

- **How it showed.** On a host that had left the electorate, 52 of 162 tallies came over 3 s late, each after a notice that it was overdue.
- **Cause.** A read that met a running round stored it as open. Later reads took that for the answer, though nobody sends such a host the record.
- **Fix.** A host asks the mesh about an open round of a term in which it takes no part.
- **Cost.** Those reads take a survey, as on any host that is no voter.
- **Test.** `TestFormerVotersFollowerGetsASlowRoundSoonAfterItIsSaved`.

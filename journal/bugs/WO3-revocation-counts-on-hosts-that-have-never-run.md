# WO3: a revocation counted on hosts that had never run

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** A relay's revocation was refused. With a new relay in the same draft it passed, and voting stopped until that machine ran. So it did with a new machine under the old name. With new voters, rounds were unconfirmed.
- **Cause.** The mesh's condition goes by names, and nobody calls a host down that does not exist yet, or whose old machine runs.
- **Fix.** `Condition.Under` gives the condition just after a draft: its new and readmitted hosts are down, and its new agents silent. The outlook of every draft goes by that, and names those hosts. With a host to ask, a readmission that displaces a running machine is guarded like a revocation.
- **Test.** `TestRevocationCountsOnNothingThatHasYetToBeStarted`, `TestRevocationCountsOnNoAgentThatTheSameDraftAdds` and `TestRevokingAVoterStopsNothingWhereAgentsConnectOnlyToVote`.
- **Cost and notes.** Such a change takes two manifests, or `--even-if-voting-stops`. A forced handover may still count on new hosts, since it waits in any case. A readmission with no host to ask is not guarded: its old machine is most often dead. The last test is of a false refusal that was found on the way: where no agent stays connected, all counted as silent once one voter had left.

# XV7: a host was to spare with no agent left

State: partly fixed

Known issue (Watching): The console's panels can call a host ok, and not list it as missing, although its agent has stopped.

Found by a model-run test of the console.

- **How it showed.** Spare read 1 of 5.
- **Cause.** It counted hosts only.
- **Fix.** It is 0 once too few agents vote.
- **Cost.** None that is known.
- **Tests.** `TestVotingHasStoppedOnceTooFewAgentsVoteThoughTheirHostsRunOn`.

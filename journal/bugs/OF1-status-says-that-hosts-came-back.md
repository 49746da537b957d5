# OF1: the status said that hosts had come back while they were down

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** Beside a lost quorum, it said that no round had been tried "since hosts came back".
- **Cause.** The return of any one voter counted, such as a restart of one that had never been the trouble.
- **Fix.** It says so only if a quorum is well.
- **Cost.** None that is known.
- **Tests.** `TestOneVotersRestartIsNoReturnOfTheQuorum`.

# OC2: a host that had been cut off counted dead voters in the spare

State: fixed

Found by [a model-run check of the clients' record](../outside-check-7.md).

- **How it showed.** Two voters died while a host was cut off. For at least 3 s after its return it gave a spare of 1, where none was left.
- **Cause.** It had missed the reports of their neighbours. It knew that it might lack some, but the spare did not go by that.
- **Fix.** After a host has been cut off from most of the mesh, its spare is `?` until the others have had the time to repeat their reports.
- **Cost.** That is 11 s in a small mesh, and about a minute at 800 hosts.
- **What stays.** The dead hosts are not listed as down meanwhile. [KN7](KN7-spare-counts-a-voter-that-died-while-cut-off.md) covers a minority that comes back.
- **Test.** `TestHostThatWasCutOffCountsNoSpareOnAVoterThatDiedMeanwhile`.

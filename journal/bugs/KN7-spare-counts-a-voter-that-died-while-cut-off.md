# KN7: the spare counted a voter that had died while it was cut off

State: fixed

Left over from [OC2](OC2-rejoined-host-counts-dead-voters.md), and shown on real hosts by a model-run check of the clients' record.

- **How it showed.** For under a second after a minority came back, its dead voter counted.
- **Cause.** The spare waited for reports only on a host that had itself been in the minority.
- **Fix.** Each host that comes back [must settle](../settling-hosts.md), and so must one host on some way to each voter. A flapping spur with no voter hides nothing.
- **Cost.** The spare is `?` for 12 s after a voter's return, unless it is in a tally. The dead voter is listed as down only once its neighbours have reported.
- **Test.** `TestVoterThatDiedWhileAFewHostsWereCutOffIsNoSpare`.

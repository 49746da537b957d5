# JC8: hosts whose gateways had all stopped looked well

State: fixed

Found by a model-run test of the console.

- **How it showed.** "Only 0 of its 7 agents are left", beside "one more can stop its rounds" and a map of hosts that were all "ok".
- **Fix.** Such a host has the state "agents silent", on the map, in `qmesh hosts` and in the metrics. Too few agents is no longer also reported as having none to spare.
- **Tests.** `TestHostsWhoseAgentsDoNotRunAreMarked` and `TestCommandsNameTheHostsWhoseAgentsHaveNeverConnected`.

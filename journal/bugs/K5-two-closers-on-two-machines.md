# K5: two gateways on two machines both close a breaker

State: fixed

Found by a model's reading of the manual and the journal.

- **Cause.** Gateways find each other only on one machine. With a feeder table, only the agent that it names first closes.
- **The two runs.** Two gateways have the same file, with the same private address for the RTU. They stand in two substations, and each must close its breaker. Or they share one RTU, and only one may. Both trip at once, so each reads the same until the close.
- **Not chosen.** To claim addresses through the mesh. Substations reuse them, so all but one would stop restoring.
- **Fix.** [The file names the one agent that closes](../guards.md), so a copy under another agent stands by. An agent has one host, which a gateway reaches only on its own machine.
  A required `standby = false` would have been copied too. Two files that were each edited to name their own agent still both close, unless a feeder table says otherwise.
- **Tests.** `TestCopyOfAFileOnAnotherMachineSendsNoSecondClose`. The expected failure before it ran one agent on two machines, which takes a tunnel to its host.

# CO3: a host that was cut off cleared a relay

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** `incident` found no proof there, and exited with 0.
- **Cause.** As in [CO2](CO2-stale-archive-clears-a-relay.md): only an authority could show that the source was behind.
- **Fix.** The report may lack what any host holds that its source does not reach, but for the accused.
- **Cost.** With no proof at hand, it exits with 1 while any other host is down.
- **Tests.** `TestIncidentOfARelayLacksWhatItsSourceCannotHaveHeard`.

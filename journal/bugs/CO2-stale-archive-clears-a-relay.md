# CO2: a stale archive cleared a host that was then a relay

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** `incident` found no round and no proof, and exited with 0. The intrusion came after the last run.
- **Cause.** The archive's end was checked for each authority in which the host had a part, and there was none.
- **Fix.** A report lacks all that came after the last signed index. With no index it may lack proofs.
- **Cost.** A report from an archive of the first two releases always exits with 1.
- **Tests.** `TestIncidentOfARelayLacksWhatItsSourceCannotHaveHeard`.

# QB9: a standby paged for every order to an output with no read-back

State: fixed

- **Found by** a model-run test of the gateway, on real hosts.
- **How it showed.** The writer showed `unconfirmed`, and its standby `missed`.
- **Cause.** Only a command that the gateway had sent itself counted as accepted.
- **Fix.** The writer tells of every command. A standby that has been told shows `unconfirmed` while that writer runs.
- **Test.** Its test went with the marks that gateways shared. `TestStandbyTripsOnlyWhatTheCloserHasNot` has what a standby does today.
- **Cost.** None. After a takeover it still pages, since it never learned the answer.

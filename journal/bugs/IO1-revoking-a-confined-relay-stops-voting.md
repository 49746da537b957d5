# IO1: revoking a confined relay stopped the voting, unrefused

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** Two of five voters hung on the relay, and rounds were saved through it. `draft --revoke --proofs-from` wrote the draft.
- **Cause.** Quarantined relays were taken out of the present mesh too, so the authority had been down before.
- **Fix.** A removal is judged in three meshes: if quarantined hosts stop relaying, as it runs, and once all that is down has returned. It stops the voting if it does in any.
- **Test.** `TestRelayThatTwoVotersDependOnIsNeededWhateverItsState`
- **Cost.** Revoking a dead relay on which dead voters hang now needs `--even-if-voting-stops`, or new links in the same draft.

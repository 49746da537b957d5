# XO8: refused proposal leaves no event

State: open

Known issue (Watching): Refused proposal leaves no event.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The viewer's, the operator's and a mere voter's credentials call `Propose`, and the viewer's `Vote`
- **How it shows.** Four times `permission_denied`, and no event
- **What is right.** Four `credential_refused`
- **Cause, by reading.** Only `api/caller.go`, `identify`, logs. `AgentService` and `DispatchService` admit any role there, and refuse later, as in `mayPropose`
- **Tests.** None yet.

# K38: an outage in the trial sends all hosts back

State: fixed

Found by reading the journal, which called it a limit.

- **How it shows.** An authority loses its quorum in the first seconds after a switch, because hosts are off. After 30 s every host gives up a sound release.
- **Cause.** The trial did not ask why hosts were missing. But one that a build fails goes back and greets its neighbours, and one that is off does not.
- **Fix.** That of [XU7](XU7-recovered-host-takes-the-fleet-back.md). After three minutes the trial ends without the silent hosts.
- **Tests.** `TestHostsThatGoOffDuringTheTrialSendNoOtherBack`.

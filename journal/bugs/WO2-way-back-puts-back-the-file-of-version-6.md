# WO2: the way back put back a gateway's file of version 6

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** A site that had come from version 6 went from 8 back to 7 by the manual. Its gateways lost `mesh.closer` and every later edit, and a restore left a feeder off.
- **Cause.** Staging still kept only a file that version 6 could read, so it never renewed `gateway.toml.original`. The manual said to put that in place.
- **Fix.** Staging keeps any file that version 7 can read, and sets version 6's copy aside. The manual renames nothing, since that would also lose the edits since the staging.
- **Test.** `TestStagingRenewsTheCopyThatTheUpgradeFromVersion6Left`.
- **Cost and notes.** Whoever goes on from 7 back to 6 finds that file as `gateway.toml.original-6`.

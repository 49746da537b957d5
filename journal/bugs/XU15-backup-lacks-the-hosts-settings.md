# XU15: backup lacks the hosts settings

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Back up and recover a packaged host with the lines of docs/backup.md
- **How it shows.** All its settings are gone in silence, here `console`, `archive_keep_s` and `log_budget_mib`
- **What is right.** It has them
- **Cause.** `postinst` makes `config.toml` a link to `/etc/qmesh`, and `tar` stores the link. The page never names that folder
- **Fix.** The manual backs up `/etc/qmesh` too. Following the link was rejected: the recovered folder would hold a plain file, and edits in `/etc` would do nothing. The mark `unstarted` now names its key, since a backup that was unpacked over a new enrolment took itself for a new host, and skipped the waits for proofs and replaced credentials.
- **Tests.** `.ci/check-package` runs the manual's lines. `TestBackupThatIsUnpackedOverANewEnrolmentIsNoNewHost`.

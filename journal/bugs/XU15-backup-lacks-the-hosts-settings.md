# XU15: backup lacks the hosts settings

State: open

Known issue (Recovering and upgrading): Backup lacks the hosts settings.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Back up and recover a packaged host with the lines of docs/backup.md
- **How it shows.** All its settings are gone in silence, here `console`, `archive_keep_s` and `log_budget_mib`
- **What is right.** It has them
- **Cause, by reading.** `postinst` makes `config.toml` a link to `/etc/qmesh`, and `tar` stores the link. The page never names that folder
- **Tests.** None yet.

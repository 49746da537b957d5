# FO4: the playbooks exited 0 with their work undone

State: fixed

Found by a model-run test of the package and the playbooks, on machines with a real systemd. `deploy.yml` passed although all hosts were in another network. An upgrade failed on a lost `config.toml`, and a second run called it done.

**Cause.** Manifests were compared by number. `postinst` took a dangling link for absent, and the apt module does not finish a half-configured package.

**Fix.** Each host is always given the office's newest manifest, and refuses it if it holds another; at the end it must show that number. `postinst` leaves the link, and the role installs whatever is not fully installed.

**Tests.** `.ci/check-fleet`, `.ci/check-package`.

**Cost.** One more command for each host in each run.

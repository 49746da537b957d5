# FO6: under the unit, link-local addresses never connected, and a mended disk stayed read-only

State: fixed

Found by a model-run test of the package and the playbooks, on machines with a real systemd. **Cause.** Looking an interface up needs `AF_NETLINK`. And the unit's mounts are copies, which keep the read-only flag that they were made with.

**Fix.** The unit allows netlink. A service that sees its file system turn writable under a mount that stays read-only exits with 2, and systemd starts it with new copies. Giving up the mount namespace would have cost most of the unit's protection.

**Tests.** `.ci/check-package`, and `service_ends_for_a_new_copy_of_a_remounted_disk` in `.ci/check-field`.

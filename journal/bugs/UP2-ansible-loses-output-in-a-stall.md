# UP2: playbooks trusted output that Ansible can lose

State: fixed

Found by `.ci/run --freeze check-gateway-files`, and by reading.

- **How it showed.** `gateways.yml` failed on empty credentials. By reading, `deploy.yml` could also write an empty credentials file, or start a stopped voter that had missed a forced handover.
- **Cause.** Ansible 2.14 stops reading if its wait times out just as the command ends. A command that stops Ansible for 2 s before it prints lost its output in one of two tries.
- **Fix.** The credentials are asked for again while they are empty. The search for a forced handover answers by its exit status.
- **Left.** The role's other commands can still lose their output so. By reading, a run then fails, or leaves a host as it was. It is listed as [KN18](KN18-hosts-behind-a-liar-switch-early.md).
- **Tests.** `.ci/check-gateway-files` drops the first output on each host, and fails without the fix. `.ci/check-fleet` drops that of the search, and was not run without the fix.

# XU16: restart playbook succeeds with every host down

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Stop all hosts and gateways (the changelog's step 4), and run `restart.yml` (step 5)
- **How it shows.** It exits 0, and nothing runs
- **What is right.** It "ends once all can vote"
- **Cause.** `qmesh_adopt_package` has `try-restart`, and `restart.yml` checks only `when: qmesh_running`
- **Fix.** The playbook fails for a host, or an enabled gateway, that does not run. It starts none, since a host may have been stopped for a forced handover. The changelog says to start them first.
- **Tests.** `.ci/check-fleet`. It fails without the fix.

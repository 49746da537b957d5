# XU16: restart playbook succeeds with every host down

State: open

Known issue (Recovering and upgrading): Restart playbook succeeds with every host down.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Stop all hosts and gateways (the changelog's step 4), and run `restart.yml` (step 5)
- **How it shows.** It exits 0, and nothing runs
- **What is right.** It "ends once all can vote"
- **Cause, by reading.** `qmesh_adopt_package` has `try-restart`, and `restart.yml` checks only `when: qmesh_running`
- **Tests.** None yet.

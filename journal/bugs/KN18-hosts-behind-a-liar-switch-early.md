# KN18: hosts behind a liar switch early, and a stalled playbook can leave a host as it was

State: open

Known issue (other): Hosts that reach the mesh only through a compromised one can be made to switch release early. A stalled Ansible run can leave a host unchanged.

Found by a model-run reading of the journal and the code, in what [K37](K37-one-host-sets-off-a-switch-early.md) and [UP2](UP2-ansible-loses-output-in-a-stall.md) left.

- **How it shows.** A host whose only way to the others says that it has switched cannot tell that from a slow clock of its own, and follows. And the role's other commands can still lose their output in a stall, which is known only from reading.
- **Where to look.** The pilot in `protocol/upgrade`, and each task of the Ansible role that reads a command's output.
- **Test.** `TestLiarSetsOffNoSwitchEarlyEvenBehindIt` is expected to fail. The playbook's half has no test yet.

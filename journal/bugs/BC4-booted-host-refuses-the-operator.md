# BC4: a host that boots while it is cut off refuses every call

State: partly fixed

Known issue (Recovering and upgrading): A host that boots while it is cut off refuses agents and `publish` until a neighbour answers, and `status` does not say so. Use `qmesh manifest install`.

Found by a model-run test of the hosts.

- **How it showed.** Its only neighbour was dead. `publish` failed there, with a false reason, and no message could be queued.
- **Cause.** After a boot the host [cannot rule out an image](KS4-restored-key-file.md), so it waits for a neighbour. Version 5 served the calls.
- **Fix.** The refusal names the boot, and `qmesh manifest install` as the way to a new neighbour. The wait stays, and `status` does not show it.
- **Tests.** None shows what is left.

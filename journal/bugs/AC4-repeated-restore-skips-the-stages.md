# AC4: a repeated restore skipped the pause between stages

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. 36 MW are off, and `restore` is given four times.
- **How it showed.** 36 MW close in 6 s, though the plans say 10 MW every 30 s.
- **Cause.** The pause counted only the releases of the present order.
- **Fix.** It counts every order's.
- **Tests.** `TestRepeatedRestoreSkipsNoPause`. The case was not run again on real hosts.

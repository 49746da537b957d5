# AC14: lost dispatch folder says 0 mw off

State: open

Known issue (Dispatching): Lost dispatch folder says 0 mw off.

Found by a model-run test of version 5, on real hosts.

- **Steps.** 12 MW are off. The standby restarts without its folder dispatch
- **How it shows.** Off 0 MW with `unsure` unset, though it says `not heard yet` and exits 1
- **What is right.** NOT KNOWN
- **Cause, by reading.** desk/view.go `View` leaves unheard held feeders out of `Unsure`
- **Tests.** None yet.

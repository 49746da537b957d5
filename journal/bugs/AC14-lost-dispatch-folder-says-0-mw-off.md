# AC14: a host that had lost its folder `dispatch` said that 0 MW were off

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** 12 MW are off. The standby restarts without its folder dispatch.
- **How it showed.** Off 0 MW with `unsure` unset, though it says `not heard yet` and exits 1.
- **Cause.** Feeders that it had not heard of counted as on.
- **Fix.** It says `NOT KNOWN` until it has heard of each that may be off.
- **Tests.** `TestDeskThatHearsNoGatewayInAnOrderDoesNotKnow`. The case was not run again on real hosts.

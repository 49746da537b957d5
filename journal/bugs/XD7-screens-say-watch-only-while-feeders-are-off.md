# XD7: screens said WATCH ONLY while feeders were off

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A pilot in which one substation switches. Shed 12 MW there, and stop its host for 40 s.
- **How it showed.** WATCH ONLY, and status 0, with 12 MW truly off. The feeders are released, and close when the host returns.
- **Cause.** Whether all was a drill went by the gateways that were heard just then.
- **Fix.** The desk remembers what each gateway last said, and sees no drill while a feeder may be truly off.
- **Tests.** `TestPilotDoesNotBecomeADrillWhenItsSwitchingGatewayFallsSilent`.

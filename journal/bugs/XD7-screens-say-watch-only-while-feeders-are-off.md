# XD7: screens say watch only while feeders are off

State: open

Known issue (Dispatching): Screens say watch only while feeders are off.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A pilot in which one substation switches. Shed 12 MW there, and stop its host for 40 s
- **How it shows.** WATCH ONLY, and status 0, with 12 MW truly off. The feeders are released, and close when the host returns
- **What is right.** The feeders count as off, and stay off
- **Cause, by reading.** desk/feeders.go `drill` goes only by gateways that are heard. `counts` then drops the true feeders, and plan.go `failed` releases them
- **Tests.** None yet.

# FG9: a standby or a follow-up repeated a restore or a pulse

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** The first stage was pulsed again for 60 MW, and a standby sent what the writer had sent.
- **Cause.** A follow-up reset the count of commands, and a standby noted the writer's command only once it had connected.
- **Fix.** An output that has answered a command, and has not been seen to keep a value, gets no other in that event. A standby doubts all orders from before it took over, and the writer [tells it of each pulse](NG6-standby-never-sends-a-first-shed.md).
- **Test.** `TestUndeclaredPulseIsSentAtMostOnceInAnEvent`.
- **Cost.** A plain coil that loses its value within 2 s of its very first command passes for a pulse. It pages, and is not written again in that event.
- **Wrong guess.** At first a standby took every first command as sent, which lost sheds.

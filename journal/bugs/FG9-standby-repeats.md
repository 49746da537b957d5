# FG9: a standby or a follow-up repeated a restore or a pulse

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** The first stage was pulsed again for 60 MW, and a standby sent what the writer had sent.
- **Cause.** A follow-up reset the count of commands, and a standby noted the writer's command only once it had connected.
- **Fix.** An output that has not been seen to keep a value gets one command in an event. A standby notes the command without the device, and doubts all orders from before it took over.
- **Test.** `TestPulseIsSentOnceInAnEventThoughItsAnswerIsLost`, `TestStandbyRepeatsNoPulseAndNoRestoreThoughItCouldNotReachTheDevice`.
- **Cost.** If the writer dies before it has sent a plain coil's very first command, the standby pages and does not send it.

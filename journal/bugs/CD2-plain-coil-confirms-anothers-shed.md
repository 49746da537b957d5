# CD2: a plain coil confirmed another agent's shed

State: fixed

Found by a model-run test of the gateway, on seed 500649.

- **How it showed.** A crew closed a breaker behind an old file's coil. Another agent's shed then got no command, and was logged as confirmed.
- **Cause.** It inherited the command of the gateways' shed that was still in force. Only gateways say which event they propose for.
- **Fix.** Such a shed is held back, and pages. A second command might be a pulse that closes.
- **Tests.** `TestOtherAgentsShedIsNotCalledDoneByAnEarlierCommandOfAPlainCoil`.

# ZF15: clearing a forced lockout closed a breaker

State: fixed

Found by a model-run test of the gateway.

It shares its fix with [ZS3](ZS3-forced-lockout.md), and has no test of its own.

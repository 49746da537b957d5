# ZS9: a stuck flag or a damaged frame had the whole RTU read again

State: fixed

Found by a model-run test of the gateway.

It shares its fix with [ZF21](ZF21-whole-rtu-read-again.md), and has no test of its own.

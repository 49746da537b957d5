# IM1: a restart saved waiting proposals in another order

State: fixed

The same as [IC1](IC1-restart-reorders-waiting-proposals.md), found by a model-run test of the clients.

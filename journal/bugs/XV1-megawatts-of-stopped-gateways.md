# XV1: the heading gave the MW of stopped gateways as known

State: fixed

Found by a model-run test of the console, in a browser.

- **How it showed.** With every gateway stopped, the console and `qmesh feeders` still said "ordered 35 MW, off 35 MW" six minutes later.
- **Cause.** Only the host's own touch with the voters made a view unsure.
- **Fix.** A view is unsure if no gateway reports during an order. Otherwise the heading says how many of its MW were only last seen so.
- **Tests.** `TestDeskThatHearsNoGatewayInAnOrderDoesNotKnow` and `TestSheddingPanelClaimsNoMoreThanIsKnown`. Each fails without its part of the fix.

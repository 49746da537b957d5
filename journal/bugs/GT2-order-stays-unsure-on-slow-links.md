# GT2: over slow links a Go program's order stayed unsure

State: fixed

Found by a model-run reading of the fix for [K10](K10-gateway-knows-manifests-only-from-its-host.md), and shown with a scripted host.

- **How it showed.** The voters' answers took 600 ms, and an order came as `Unsure` at every try. A program that follows the manual would not close.
- **Cause.** Each try made a new challenge, and waited 400 ms for it, since the order may be a trip.
- **Fix.** Once the program has refused such an order, the question runs beside the orders, and its answer brings the next try.
- **Tests.** `TestCloseThatWasUnsureComesSureThoughTheVotersAreFarAway`.

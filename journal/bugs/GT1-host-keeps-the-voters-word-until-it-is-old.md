# GT1: a host could keep the voters' word until it was old

State: fixed

Found by a model-run reading of the fix for [K10](K10-gateway-knows-manifests-only-from-its-host.md), and shown with a scripted host.

- **How it showed.** A host passed on the voters' answers, and then stalled the next read for 8 s. `Confirm` succeeded, so a shed from those 8 s could be hidden from a close.
- **Cause.** The answers' age was checked when they came, and not when they were used.
- **Fix.** It is checked at both. Where the slots take several challenges, each still has that time to itself.
- **Tests.** `TestHostCannotKeepTheVotersWordUntilItIsOld`.

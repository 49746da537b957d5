# IO9: recaps filled half of the slots beside gateways of version 6

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** The old gateways abstained, and each recap was repeated for 30 s.
- **Cause.** Nothing asked whether most voters could read one.
- **Fix.** None is tried while half of the gateways are so old.
- **Test.** `TestShedIsRefusedAndNoRecapIsTriedBesideManyGatewaysOfVersion6`.

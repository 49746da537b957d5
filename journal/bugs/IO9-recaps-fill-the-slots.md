# IO9: recaps filled half of the slots beside gateways of version 6

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** The old gateways abstained, and each recap was repeated for 30 s.
- **Cause.** Nothing asked whether most voters could read one.
- **Fix.** None is tried while half of the gateways are so old, and none is repeated after abstentions. The first fix had only the former, and a recap left before the old gateways had reported.
- **Test.** `TestShedIsRefusedAndNoRecapIsTriedBesideManyGatewaysOfVersion6`.

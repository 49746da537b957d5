# XO16: `why` refused an id that ends in digits

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** It found no authority "north/feeder".
- **Cause.** The digits were taken for a slot.
- **Fix.** With no such authority, the host reads them as part of the id.
- **Cost.** None that is known.
- **Tests.** `TestWhyFindsARoundByTheIDOfItsMotion`. The case `why-refuses-an-id-that-ends-in-digits` passes.

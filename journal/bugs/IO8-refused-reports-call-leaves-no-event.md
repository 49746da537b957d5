# IO8: a refused `Reports` left no event

State: fixed

Found by a model-run test of the operator's tools. Denials were logged by an interceptor that saw no streams.

**Fix.** It sees all calls.

**Test.** `TestEachCallThatIsDeniedLeavesOneEvent`.

# QB6: of two questions that restore, the second was never proposed

State: fixed

- **Found by** a model-run test of the gateway, on real hosts.
- **How it showed.** The second feeder stayed off, with no alarm.
- **Cause.** A restore was proposed only while the shed was the newest order.
- **Fix.** Each question is proposed once after a gateway's shed. An order by hand still ends that for all.
- **Test.** `TestEachQuestionThatRestoresIsProposedOnce`.
- **Cost.** None.

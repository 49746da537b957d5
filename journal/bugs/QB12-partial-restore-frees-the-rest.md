# QB12: after an operator restored part of an amount, gateways restored the rest

State: fixed

- **Found by** a model-run test of the gateway, on real hosts.
- **How it showed.** The operator shed 60 MW and restored down to 30. At 50 Hz the gateways wrote 0.
- **Cause.** Any restore ended an output's shed.
- **Fix.** A shed by hand stands while the value that is written still sheds. Where no row is linked to another, it stands until as many outputs are restored as were shed, or all.
- **Test.** `TestOperatorsPartialRestoreOfAnAmountLeavesTheRestToAnOperator`. Another went with the guessed links between coils.
- **Cost.** None.

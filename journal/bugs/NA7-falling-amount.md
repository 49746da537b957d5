# NA7: an amount below otherwise won with one vote

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** A plant was curtailed to 0 on one vote of four.
- **Cause.** A vote backs every lower step, so the votes for nothing backed the fall.
- **Fix.** The gateway orders the lowest step that over half of all agents asked for or went below.
- **Test.** `TestFallingAmountNeedsMostAgentsBehindIt`.
- **Cost.** None that is known.

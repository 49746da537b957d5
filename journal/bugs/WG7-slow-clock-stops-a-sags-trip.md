# WG7: a gateway whose clock was slow never tripped in a sag

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** One gateway's clock was 60 s slow. Sheds were saved for 40 s, and it only paged.
- **Cause.** Each shed seemed to be dated ahead, and was over by elapsed time before its date came.
- **Fix and cost.** Those of [IG5](IG5-fast-gateway-misses-a-shed-in-silence.md): it goes by the voters' signed time.
- **Test.** `TestRealGatewaysWithWrongClocksShedByTheVotersTime`.
- **Without the fix,** by a model-run second reading. The test fails if the voters' answer is ignored. [IG5](IG5-fast-gateway-misses-a-shed-in-silence.md) has the parts.

# WR3: beyond 256 parts, deposits were dropped in silence

State: fixed

Found by a model-run check of clients' records, on real hosts.

- **How it showed.** 324 pairs each had an acknowledged message when their receivers moved. The senders' host then lost its disk, and 66 became gaps.
- **Cause.** Each part of a [deposit](TA2-receiver-moves-and-a-disk-is-lost.md) was charged to its peer's allowance of signature checks, even one that is only kept. One beyond that was thrown away, and nobody sends it again.
- **Fix.** Keeping is free. On the way back only a false part is charged, and a true one is checked once on each channel.
- **Test.** `TestDepositsOfManyPairsAllComeBack` failed before.

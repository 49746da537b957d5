# FD3: version 2 deleted acknowledged messages from an upgraded folder

State: fixed

Found by a model-run test of upgrades. Started on a folder of version 3, it ran, and deleted the rows that it could not decode.

**Cause.** Rows had gained fields, and the store's layout had kept its name.

**Fix.** All three earlier releases refuse a `store.db` whose only bucket has a doubled name. Opening a store now moves its rows' bucket into `rows-v2rows-v2`, which is one small commit whatever the store's size.

**Tests.** `TestAStoreOfAnEarlierReleaseOpensWholeAndIsThenRefusedByIt`, `TestAStoreOfALaterReleaseIsRefusedAndLeftAsItIs`.

**Cost.** A rollback needs the `data` folder from before the upgrade, or an empty one.

# The fixes after 90591010, at full size

Two fixes to the path of votes once cost a third of the rounds, so these were timed before they were released.

Each row is one run of `field-hardware`: 800 real hosts on one steady machine of 32 cores, with the two builds in turn.

    qmesh-lab run scenarios/field-hardware.toml --dilate 10 --log-budget 16 --set seed=SEED --set hosts.cpu_slowdown=3.5 \
        --set warmup=4s --set duration=10s --set event.1.at=2s --set traffic.expiry=5s

"Waited" is the core-seconds that the machine lost to others. Distrust a run over 50. A machine's first run is thrown away, since it often collapses whatever its build.
Every run broke M2: messages that had room expired.

## The fixes of rounds and regions, under a second manifest

ada14c12 has IC2, IC4, IC6, IC7, KN13 and RV1. It ran with `--set mesh.manifest=2`, which no measurement had before. 90591010 cannot, and ran under its first.

| Build | Seed | Waited | Owed and missed | In time, of 200 | Clear p50; p99 ms | Slowest close | Last voter knows, p99 s | Messages % | Core a host |
| --- | --: | --: | --- | --: | --- | --: | --: | --: | --: |
| 90591010, thrown away | 98000 | | 47 of 152 | 112 | 1,679; missed | missed | 13.8 | 94.6 | 0.200 |
| 90591010 | 98001 | **462** | 0 of 154 | 170 | 1,098; 1,511 | 1,892 | 14.6 | 96.5 | 0.205 |
| ada14c12 | 98001 | 34 | 0 of 152 | 171 | 1,043; 1,560 | 1,877 | 11.5 | 96.6 | 0.202 |
| 90591010 | 98002 | **105** | 0 of 155 | 170 | 1,029; 1,503 | 1,714 | 11.3 | 97.4 | 0.204 |
| ada14c12 | 98002 | 9 | 0 of 154 | 168 | 1,025; 1,454 | 1,781 | 12.0 | 97.5 | 0.198 |
| 90591010 | 98003 | 13 | 0 of 154 | 169 | 1,110; 1,490 | 1,804 | 12.9 | 96.2 | 0.199 |
| ada14c12 | 98003 | 32 | 0 of 156 | 171 | 1,098; 1,478 | 1,755 | 11.6 | 95.7 | 0.203 |

No difference shows. Two of the old build's runs were disturbed, and the one quiet pair ties.

## All fixes up to bf4220c9

These add the proposals' synced places and their copies, the readers' changes and KL1. Both builds ran under the first manifest, on another machine and fresh seeds.

| Build | Seed | Waited | Owed and missed | In time, of 200 | Clear p50; p99 ms | Slowest close | Last voter knows, p99 s | Messages % | Core a host |
| --- | --: | --: | --- | --: | --- | --: | --: | --: | --: |
| 90591010, thrown away | 98100 | | 1 of 151 | 170 | 1,214; 1,593 | missed | 12.1 | 96.6 | 0.199 |
| 90591010 | 98101 | **124** | 0 of 154 | 172 | 1,177; 1,546 | 1,959 | 11.6 | 95.8 | 0.208 |
| bf4220c9 | 98101 | 10 | 0 of 155 | 170 | 1,042; 1,384 | 1,642 | 11.5 | 97.4 | 0.196 |
| 90591010 | 98102 | 4 | 0 of 150 | 171 | 992; 1,422 | 1,870 | 12.7 | 98.1 | 0.199 |
| bf4220c9 | 98102 | 17 | 0 of 152 | 170 | 1,094; 1,514 | 1,967 | 9.6 | 96.6 | 0.208 |
| 90591010 | 98103 | 6 | 0 of 154 | 169 | 1,000; 1,522 | 1,799 | 11.8 | 97.6 | 0.200 |
| bf4220c9 | 98103 | 12 | 0 of 149 | 169 | 1,019; 1,425 | 1,823 | 13.5 | 98.1 | 0.197 |

Neither build missed an owed round. In the two quiet pairs the new one's median was 2 and 10% longer. The old one's own quiet runs on the two machines span 992 to 1,110 ms, so three runs cannot show a cost of that size.
A slowdown of 3.5 leaves these hosts some room. The edge, at 5, was not timed.

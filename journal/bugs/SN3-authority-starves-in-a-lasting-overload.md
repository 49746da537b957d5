# SN3: an authority can starve in a lasting overload

State: open

Known issue (Voting): In a lasting overload, one authority can go without a saved round for several of its turns. Mark vital proposals `urgent`.

Found by a played test, when one more timer at each host's start redrew its run.

- **How it shows.** On 30 hosts that are 40 times slower, 4.2 to 5.1 of 8 rounds are saved in each period. On seeds 6 and 9, of 2 to 9, one authority starves.
- **Cause.** Not traced.
- **The timer** was needless, and is gone. So `TestMeshThatIsTooSlowForAllItsRoundsSavesSome` has its old run again, and passes. That mends nothing: its seed is a lucky one.
- **Expected failure.** `TestNoAuthorityStarvesInAMeshThatIsTooSlowWhateverTheSeed`.

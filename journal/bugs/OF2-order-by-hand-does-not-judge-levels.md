# OF2: an order by hand did not judge its levels

State: fixed

Found by a model's reading of the code.

- **How it showed.** `qmesh propose --answers` would exit with 0 though a lockout held a level back. It was not run on real hosts.
- **Cause.** A gateway's report named only breakers.
- **Fix.** The report names each level that has not followed an order by hand. The command waits for those, and exits with 1 if one is left.
- **Cost.** A gateway of version 5 names none.
- **Tests.** `TestOperatorLearnsOfALevelThatIsHeldBack`, `TestOrderByHandSucceedsOnlyOnceItsLevelsAreSet`.

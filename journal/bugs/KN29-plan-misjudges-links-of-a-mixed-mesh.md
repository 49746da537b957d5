# KN29: `plan` misjudges half of a mixed mesh's links

State: open

Known issue (other): In a mesh of fast and slow links, `qmesh plan` is out by over a quarter on half of them. Backup links can carry four times what it says.

Found by a model-run reading of the journal and the code, in [pricing links](../pricing-links.md).

- **How it shows.** In a play of `mixed800` under floods, half of the links were out by over a quarter, as often above as below.
- **Where to look.** `operator/sizing`. By reading, a bundle goes wherever any of its replies is wanted, while the plan counts each authority by itself.
- **Test.** `TestThePlanIsWithinAQuarterOfWhatTheBackupsOfAMixedMeshCarry` is expected to fail: on `mixed118` the plan has 0.21 of what the backups carry.
  `mixed800` takes four minutes, so CI does not play it. It was played again, and 42% of its links were within a quarter.

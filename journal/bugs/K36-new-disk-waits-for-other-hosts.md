# K36: a new disk waits for other hosts

State: open

Known issue (Recovering and upgrading): A host with an empty disk neither votes nor delivers until enough others are heard. In a mesh of three that takes both.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.

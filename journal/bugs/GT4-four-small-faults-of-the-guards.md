# GT4: four small faults of the guards

State: fixed

Found by a model-run reading of [the guards](../guards.md). None closed a breaker wrongly.

| How it showed | Fix | Test |
| --- | --- | --- |
| With a misspelt `mesh.closer`, every gateway stood by, and only a line of its log said so | It pages `needs_settings` if the manifest has no such agent. `check` reads no manifest, and so cannot tell | `TestCloserThatIsNoAgentOfTheManifestPages` |
| A close never left if its select took over a second, and the voters' word over 0.4 s | The renewed word gets as long as the last took, and 0.4 s more, up to 1.5 s | `TestCloseLeavesThoughBothItsDeviceAndTheVotersAreFarAway` |
| A restart of 8 to 10 s could end a permit, whose time of last sight is stored every 2 s | A stop stores the exact time. After a crash the lag stays: to allow for it would keep a permit through 13 s unseen | `TestPermitOutlastsARestartOfUpToTenSecondsWheneverItComes` |
| A second staging kept the first `.original`, so the way back lost the edits between | The copy follows the file for as long as version 6 can read that | `TestRestagingKeepsTheNewestFileThatTheOldGatewayCanRun` |

# TC3: `publish` retired the last holders of saved tallies, taking a new machine for the old one

State: fixed

Found by a model-run test of the operator's tools, on real hosts. One manifest readmitted an archiver on a new machine and retired the other, and all pruned tallies left the mesh.
The same happened to a retired authority with two voters readmitted, in that manifest or an earlier one, and two retired.

**Cause.** The check took a name that stays in the manifest for a disk that stays in the mesh.

**Fix.** A host stays only under its key, or one that it has rotated to. A readmitted voter counts again once it says that it has copied. `draft` and `manifest install` use the same rule. [TC6](TC6-readmitted-host-loses-its-messages.md) is the same mistake for messages.

**Test.** `TestMachinesThatAreReadmittedDoNotPassForHolders`.

**Cost.** A manifest cannot show whether a readmitted host has kept its disk, so one that both readmits and retires may be refused though nothing would be lost. Publish it as two.

The first fix left [UC1](UC1-new-machine-passes-for-a-rotation.md), [UH1](UH1-new-machines-replace-the-last-holders.md) and [UH7](UH7-last-standby-is-retired.md).

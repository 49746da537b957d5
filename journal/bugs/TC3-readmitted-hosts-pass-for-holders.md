# TC3: `publish` retired the last holders of saved tallies, taking a new machine for the old one

State: fixed

Found by a model-run test of the operator's tools, on real hosts. One manifest readmitted an archiver on a new machine and retired the other, and all pruned tallies left the mesh.
The same happened to a retired authority with two voters readmitted, in that manifest or an earlier one, and two retired.

**Cause.** The check took a name that stays in the manifest for a disk that stays in the mesh.

**Fix.** A host stays only under its key, or one that it has rotated to. A readmitted voter counts again once it says that it has copied. `draft` and `manifest install` use the same rule. [TC6](TC6-readmitted-host-loses-its-messages.md) is the same mistake for messages.

**Test.** `TestMachinesThatAreReadmittedDoNotPassForHolders`.

**Cost.** A manifest cannot show whether a readmitted host has kept its disk, so one that both readmits and retires may be refused though nothing would be lost. Publish it as two.
A disk that is wiped under the same key still counts as staying, unless the check is made for another reason. Asking at every retirement would take a survey for each term of each of the host's authorities.

package e2e

import "testing"

func TestStatusCountsNoNewMachineAsAnOldVoterThoughItWasNotReadmitted(t *testing.T) {
	t.Parallel()
	a := replaceDeadVoter(t, false)
	for _, host := range []string{"a", "e"} {
		a.awaitStatus(t, host, "it lacks the earlier key")
		a.qmesh(t, host, "status").Want(1, "too few of its 3 old")
	}
}

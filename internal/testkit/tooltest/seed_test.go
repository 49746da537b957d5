package tooltest

import "testing"

func TestDrawsFollowTheSeedAndTheOwnerButNotTheOrderOfOwners(t *testing.T) {
	t.Setenv(seedVariable, "7")
	one, other := NewSeeds(t), NewSeeds(t)
	a, b, restarted := one.Next("a").Uint64(), one.Next("b").Uint64(), one.Next("a").Uint64()
	if other.Next("b").Uint64() != b || other.Next("a").Uint64() != a {
		t.Error("one seed gave two runs")
	}
	t.Setenv(seedVariable, "8")
	if a == b || a == restarted || a == NewSeeds(t).Next("a").Uint64() {
		t.Error("two owners, starts or seeds drew the same")
	}
}

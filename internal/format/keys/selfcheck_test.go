package keys

import "testing"

type missigning struct{ Suite }

func (m missigning) NewSigner(seed Seed) Signer { return missigner{m.Suite.NewSigner(seed)} }

type missigner struct{ Signer }

func (m missigner) SignShare(seats []int, _ Hash) Share { return m.Signer.SignShare(seats, Hash{}) }

func TestSelfCheckRefusesOnlyASuiteThatSignsWrongly(t *testing.T) {
	if sound, broken := SelfCheck(Standard), SelfCheck(missigning{Standard}); sound != nil || broken == nil {
		t.Errorf("the sound suite gives %v, and the broken one %v", sound, broken)
	}
}

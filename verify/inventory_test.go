package verify

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestOneProofNeitherCountsTwiceNorStandsInForAnother(t *testing.T) {
	first, second := &Alarm{Host: "c", Key: "1", Guilty: true}, &Alarm{Host: "c", Key: "2", Guilty: true, evidence: keys.Hash{2}}
	twice := &Report{Alarms: []*Alarm{first, first}, index: &index{ArchiveIndex: &qmeshv1.ArchiveIndex{Proofs: []string{"c", "c"}}}}
	var a Archive
	if a.Add(twice); len(a.LostAlarms()) != 1 || len(twice.Findings().Alarms) != 1 {
		t.Errorf("it lacks %q, and shows %d proofs", a.LostAlarms(), len(twice.Findings().Alarms))
	}
	if a.Add(&Report{Alarms: []*Alarm{second}}); a.LostAlarms() != nil {
		t.Error(a.LostAlarms())
	}
}

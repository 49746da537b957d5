package incarnation_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
)

func TestEachPurposeOfAnAnnouncementHasOneLayout(t *testing.T) {
	key := keys.SealKey{7}
	body := incarnation.AnnouncementBody(time.UnixMilli(5), signing.Incarnation{Number: 1}, key)
	first := body[:len(body)-len(key)]
	for _, c := range []struct {
		purpose keys.Purpose
		body    []byte
		valid   bool
	}{{"start", first, true}, {"start", body, false}, {incarnation.PurposeAnnouncement, body, true}, {incarnation.PurposeAnnouncement, first, false}, {"ballot", first, false}} {
		s := signing.Statement{Purpose: c.purpose, Body: c.body}
		if _, err := incarnation.DecodeAnnouncement(s.Encode()); (err == nil) != c.valid {
			t.Errorf("%q with %d bytes gives %v", c.purpose, len(c.body), err)
		}
	}
}

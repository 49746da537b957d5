// Package suspect keeps what hosts have seen at first hand of hosts that harm traffic and leave no proof, and ranks those for people.
// A Lookout turns this host's own mishaps into sightings, and tests the relays that they point to. A Book holds every host's sightings for a day.
// Nothing here moves a path or takes a vote, so slander gains nothing but attention for the slanderer.
package suspect

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// Kept is how long a sighting stays listed.
	Kept = 24 * time.Hour
	// Lasts is how long after the last sighting a suspicion ends.
	Lasts = 10 * time.Minute
	// MaxSightings is each reporter's share: how many hosts it can name.
	MaxSightings = 32

	maxAlike = 16
	// maxCount keeps sums of counts from overflowing, and maxUnix keeps times printable.
	maxCount, maxUnix = 1<<31 - 1, 1 << 37
	// surest is the weight of a sighting that leaves its reporter in no doubt.
	surest = 100
)

// Harm is a kind of thing that a host was seen to do. The numbers are part of the wire format.
type Harm int

// Packets are mostly those of messages. Probes are a Lookout's own tests.
const (
	LostReplies Harm = iota
	LostPackets
	LatePackets
	LostProbes
	LateProbes
	RefusedAudits
	FalseShares
	Floods
	Junk
	ExcusedLosses
	NumHarms
)

var harmNames = [NumHarms]struct{ label, words string }{
	{"lost_replies", "voters' replies lost or late"}, {"lost_packets", "packets lost"}, {"late_packets", "packets late"},
	{"lost_tests", "test packets dropped"}, {"late_tests", "test packets held back"}, {"refused_audits", "audits refused"},
	{"false_shares", "false signature shares"}, {"floods", "floods past its allowance"}, {"junk", "junk frames and packets"},
	{"excused_losses", "losses that it puts down to overload, or to a full or reset link"},
}

// String returns a name that stays the same in later releases.
func (h Harm) String() string { return harmNames[h].label }

// Level says how well founded a suspicion is. The numbers are part of the wire format.
type Level uint8

// A suspicion is Repeated after two separate mishaps or one failed test, and Confirmed after two failed tests. Junk and floods count as tests.
const (
	Ended Level = iota
	Once
	Repeated
	Confirmed
)

func (l Level) String() string { return [...]string{"ended", "once", "repeated", "confirmed"}[l] }

// Sighting is what one host has seen of another.
type Sighting struct {
	Host        core.HostID
	Counts      [NumHarms]int
	First, Last time.Time
	// Level is as of Last. Weight is how sure the reporter has been at most, up to 100.
	Level  Level
	Weight int
	// Alike lists the hosts that would explain the same.
	Alike []core.HostID
}

// LevelAt returns Ended once nothing has been seen for Lasts.
func (s *Sighting) LevelAt(now time.Time) Level {
	if now.Sub(s.Last) > Lasts {
		return Ended
	}
	return s.Level
}

// Words lists what was seen.
func (s *Sighting) Words() string {
	var all []string
	for harm, count := range s.Counts {
		if count > 0 {
			all = append(all, fmt.Sprintf("%s: %d", harmNames[harm].words, count))
		}
	}
	return strings.Join(all, "; ")
}

func (s *Sighting) put(w *wire.Writer) {
	wire.PutID(w, s.Host)
	for _, count := range s.Counts {
		w.Count(count)
	}
	w.Uint(uint64(max(0, s.First.Unix())))
	w.Uint(uint64(max(0, s.Last.Unix()-s.First.Unix())))
	w.Byte(byte(s.Level))
	w.Count(s.Weight)
	wire.PutList(w, s.Alike, wire.PutID)
}

func readSighting(r *wire.Reader) (s Sighting) {
	s.Host = wire.ID[core.HostID](r)
	for harm := range s.Counts {
		s.Counts[harm] = r.Below(maxCount)
	}
	first := min(r.Uint(), maxUnix)
	s.First, s.Last = time.Unix(int64(first), 0), time.Unix(int64(first+min(r.Uint(), maxUnix)), 0)
	s.Level, s.Weight = Level(r.Below(int(Confirmed)+1)), r.Below(surest+1)
	s.Alike = wire.List(r, maxAlike, wire.ID[core.HostID])
	return s
}

// firstHand strikes out what a reporter cannot have seen for itself, and reports whether anything is left.
func (s *Sighting) firstHand(m *manifest.Manifest, reporter core.HostID) bool {
	if !m.Active(s.Host) || s.Host == reporter {
		return false
	}
	if !m.Linked(reporter, s.Host) {
		s.Counts[RefusedAudits], s.Counts[Floods], s.Counts[Junk] = 0, 0, 0
	}
	if !slices.ContainsFunc(m.Authorities, func(a manifest.Authority) bool { return slices.Contains(a.Openers, reporter) }) {
		s.Counts[LostReplies] = 0
	}
	s.Alike = slices.DeleteFunc(s.Alike, func(host core.HostID) bool { return !m.Active(host) || host == s.Host })
	return s.Counts != [NumHarms]int{}
}

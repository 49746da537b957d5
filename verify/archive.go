package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Coverage is what an archive holds of one authority's slots, from From up to but not including Below.
//
// Nobody signs an empty slot. But each motion names the slot of the round before it, so an outcome
// that is left out shows, unless it is the last.
type Coverage struct {
	Authority string    `json:"authority"`
	From      uint64    `json:"from"`
	Below     uint64    `json:"below"`
	Start     time.Time `json:"start"`
	End       time.Time `json:"end"`
	Saved     int       `json:"saved"`
	Failed    int       `json:"failed"`
	// Gaps lists the slots that are known to be in use and have no outcome here, and those between files.
	Gaps []Gap `json:"gaps"`
	// Earlier is a slot before From that is known to be in use, or 0.
	Earlier uint64 `json:"earlier"`
	// Last is the slot of the newest outcome, or 0.
	Last uint64 `json:"last"`
	// Stranded lists the slots of which, by a signed index, nobody may ever know the outcome. They are no gaps.
	Stranded []Gap `json:"stranded,omitempty"`

	// digest is that of one file. indexed is set if the release that wrote it signs indexes.
	// late is set if it holds one outcome that came after its slot had been archived.
	digest        keys.Hash
	indexed, late bool
}

// Gap is the slots from From up to but not including Below.
type Gap struct {
	From  uint64 `json:"from"`
	Below uint64 `json:"below"`
	// Witnessed is set if a signed motion or index shows that there was a round. Otherwise no file covers the slots.
	Witnessed bool `json:"witnessed"`
}

func (n *Network) cover(bundle *qmeshv1.Bundle, outcomes []*Outcome) (*Coverage, error) {
	m, covers := n.chain.Latest(), bundle.GetCovers()
	id, ok := m.AuthorityByName(covers.GetAuthority())
	if !ok {
		return nil, fmt.Errorf("there is no authority %.128q", covers.GetAuthority())
	}
	a, from, below := &m.Authorities[id], covers.GetFromSlot(), covers.GetBelowSlot()
	late := archiveindex.Late(covers) && len(outcomes) == 1
	if late {
		below++
	}
	if from >= below || below >= uint64(math.MaxInt64/a.Period)-1 {
		return nil, fmt.Errorf("slots %d to %d are no range", from, below)
	}
	c := &Coverage{Authority: a.Name, From: from, Below: below, Start: a.SlotStart(from).UTC(), End: a.SlotStart(below).UTC(), Gaps: []Gap{}}
	c.digest, c.late = archiveindex.FileDigest(bundle), late
	if len(outcomes) > 0 {
		last, err := tally.DecodeEvidence(bundle.GetOutcomes()[len(outcomes)-1])
		c.indexed = err == nil && !last.Record.Motion.Legacy
	}
	c.indexed = c.indexed || m.Settings.Version >= indexedVersion && hasIndexedVersion(bundle)
	held := map[uint64]bool{}
	for _, o := range outcomes {
		if o.Authority != a.Name || o.Slot < max(from, c.Last+1) || o.Slot >= below {
			return nil, fmt.Errorf("the outcome of %s/%d is outside it, or out of order", o.Authority, o.Slot)
		}
		if o.Previous < from {
			c.Earlier = max(c.Earlier, o.Previous)
		} else if o.Previous < o.Slot && !held[o.Previous] {
			c.Gaps, held[o.Previous] = append(c.Gaps, Gap{o.Previous, o.Previous + 1, true}), true
		}
		if o.Saved {
			c.Saved++
		} else {
			c.Failed++
		}
		held[o.Slot], c.Last = true, o.Slot
	}
	return c, nil
}

// indexedVersion is the first format of manifests that only releases which sign their indexes can read.
const indexedVersion = 3

// hasIndexedVersion goes by a file's own manifests, since it may be judged by much later ones.
func hasIndexedVersion(bundle *qmeshv1.Bundle) bool {
	own, err := manifest.NewChain(keys.Standard, bundle.GetManifests()...)
	return err != nil || own.Latest().Settings.Version >= indexedVersion
}

// Join merges the coverage of an archive's files into one for each authority.
func Join(files []*Coverage) (joined []*Coverage, err error) {
	all := slices.SortedFunc(slices.Values(files), func(a, b *Coverage) int {
		return cmp.Or(cmp.Compare(a.Authority, b.Authority), cmp.Compare(a.From, b.From))
	})
	files = slices.DeleteFunc(slices.Clone(all), func(c *Coverage) bool { return c.late })
	for i, next := range files {
		if i == 0 || files[i-1].Authority != next.Authority {
			first := *next
			first.Gaps = slices.Clone(next.Gaps)
			joined = append(joined, &first)
			continue
		}
		c := joined[len(joined)-1]
		if next.From < c.Below {
			return nil, fmt.Errorf("two files cover slot %d of %q", next.From, c.Authority)
		}
		if next.Earlier < c.From {
			c.Earlier = max(c.Earlier, next.Earlier)
		} else if next.Earlier > c.Last && next.Earlier < c.Below {
			c.Gaps = append(c.Gaps, Gap{next.Earlier, next.Earlier + 1, true})
		}
		if next.From > c.Below {
			c.Gaps = append(c.Gaps, Gap{From: c.Below, Below: next.From})
		}
		c.Below, c.End, c.Last, c.Gaps = next.Below, next.End, max(c.Last, next.Last), append(c.Gaps, next.Gaps...)
		c.Saved, c.Failed = c.Saved+next.Saved, c.Failed+next.Failed
	}
	for _, file := range slices.Backward(all) {
		if at := slices.IndexFunc(joined, func(c *Coverage) bool { return c.Authority == file.Authority }); file.late && at >= 0 {
			joined[at].addLate(file)
		}
	}
	return joined, nil
}

func (c *Coverage) addLate(file *Coverage) {
	c.fill(file.From)
	if c.Earlier == file.From {
		c.Earlier = file.Earlier
	}
	c.Saved, c.Failed, c.Last = c.Saved+file.Saved, c.Failed+file.Failed, max(c.Last, file.Last)
}

// fill removes the gap that a motion shows in a slot.
func (c *Coverage) fill(slot uint64) {
	c.Gaps = slices.DeleteFunc(c.Gaps, func(gap Gap) bool { return gap.Witnessed && gap.From == slot })
}

// Explain says in plain words what is covered, and what is missing.
func (c *Coverage) Explain() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Authority %q, slots %d to %d (%s to %s): %d saved, %d failed.\n",
		c.Authority, c.From, c.Below-1, formatTime(c.Start), formatTime(c.End), c.Saved, c.Failed)
	for _, gap := range c.Gaps {
		if gap.Witnessed {
			fmt.Fprintf(&text, "GAP: a later motion or a signed index shows that slot %d had a round, and its outcome is missing.\n", gap.From)
		} else {
			fmt.Fprintf(&text, "GAP: no file covers slots %d to %d.\n", gap.From, gap.Below-1)
		}
	}
	for _, s := range c.Stranded {
		fmt.Fprintf(&text, "STRANDED: slots %d to %d had no outcome at the last run, and may never get one.\n", s.From, s.Below-1)
	}
	if len(c.Gaps)+len(c.Stranded) == 0 {
		text.WriteString("No gap: every round that these motions name in that range is here.\n")
	}
	if c.Earlier != 0 {
		fmt.Fprintf(&text, "There were rounds before that range, up to slot %d.\n", c.Earlier)
	}
	if tail := max(c.From, c.Last+1); tail < c.Below {
		fmt.Fprintf(&text, "That the slots from %d on are empty is only the word of the host that wrote the archive.\n", tail)
	}
	return text.String()
}

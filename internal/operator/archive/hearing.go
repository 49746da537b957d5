package archive

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// hearingMark begins the entry of an index's complete list that holds its signer's Hearing. No authority's name can begin so,
// and so earlier releases pass over it. They would refuse a new field.
const hearingMark = "\thearing "

// unheardShown is how many hosts one lack names.
const unheardShown = 8

// Hearing says how far a host heard the mesh when it gave its proofs. A proof that it lacks may be held wherever it did not hear.
type Hearing struct {
	Host     string `json:"host"`
	Informed bool   `json:"informed"`
	// Lost names the hosts that were out of reach or gave no answer, and Culprits those in quarantine.
	Lost      []string    `json:"lost,omitempty"`
	Culprits  []string    `json:"culprits,omitempty"`
	LinksDown [][2]string `json:"links_down,omitempty"`
}

// HearingOf reads a host's roll call of the others, and its status. Both must have been taken before its proofs.
// The status alone will not do: it counts a host as reached until a report says otherwise.
func HearingOf(roll *qmeshv1.HostsResponse, status *qmeshv1.StatusResponse) Hearing {
	h := Hearing{Host: status.GetHost(), Informed: status.GetInformed()}
	for _, view := range roll.GetHosts() {
		switch state := view.GetState(); {
		case state == qmeshv1.HostView_STATE_RETIRED:
		case state == qmeshv1.HostView_STATE_CONFINED || state == qmeshv1.HostView_STATE_REMOVED:
			h.Culprits = append(h.Culprits, view.GetName())
		case state == qmeshv1.HostView_STATE_DOWN || state == qmeshv1.HostView_STATE_CUT_OFF || view.GetDown() || !slices.Contains(roll.GetAnswered(), view.GetName()):
			h.Lost = append(h.Lost, view.GetName())
		}
	}
	for _, link := range status.GetLinksDown() {
		h.LinksDown = append(h.LinksDown, [2]string{link.GetA(), link.GetB()})
	}
	return h
}

func (h Hearing) addTo(index *qmeshv1.ArchiveIndex) error {
	text, err := json.Marshal(h)
	index.Complete = append(index.Complete, hearingMark+string(text))
	return err
}

// hearingIn finds none in the index of an earlier release, or of a run that did not end well.
func hearingIn(index *qmeshv1.ArchiveIndex) (h Hearing, found bool) {
	for _, entry := range slices.Backward(index.GetComplete()) {
		if text, marked := strings.CutPrefix(entry, hearingMark); marked {
			err := json.Unmarshal([]byte(text), &h)
			return h, err == nil && h.Host != ""
		}
	}
	return h, false
}

// Lacks names what the host may not have been told of the accused, given the manifests and the proofs against it that it gave.
// One that has a proof, and hears most hosts, has no more to learn.
func (h Hearing) Lacks(accused string, given *qmeshv1.Bundle) []string {
	m := newestWhole(given)
	switch {
	case slices.Contains(h.Culprits, h.Host):
		return []string{fmt.Sprintf("proofs and manifests, since %s is in quarantine itself", h.Host)}
	case !h.Informed:
		return []string{fmt.Sprintf("proofs and manifests, since %s had no link, or had not caught up after its start", h.Host)}
	case m == nil:
		return []string{fmt.Sprintf("proofs and manifests, since no whole manifest shows whom %s could hear", h.Host)}
	}
	heard, unheard := h.split(m, accused)
	if len(heard) > 1 && (len(unheard) == 0 || len(given.GetProofs()) > 0 && len(unheard) < len(heard)) {
		return nil
	}
	who := strings.Join(unheard[:min(len(unheard), unheardShown)], ", ")
	if len(heard) <= 1 {
		who = "all the others"
	} else if len(unheard) > unheardShown {
		who += fmt.Sprintf(" and %d more", len(unheard)-unheardShown)
	}
	return []string{fmt.Sprintf("proofs and manifests of the hosts that %s did not reach, or only through %s or a culprit: %s", h.Host, accused, who)}
}

// split returns the hosts that working links joined to this one, itself too, and the rest.
// The accused and the culprits are in neither, and join none, since they pass on what they like.
func (h Hearing) split(m *manifest.Manifest, accused string) (heard, unheard []string) {
	name := func(host int) string { return m.Hosts[host].Name }
	mesh := m.Graph().Without(func(host int) bool { return name(host) == accused || slices.Contains(h.Culprits, name(host)) })
	mesh = mesh.WithoutEdges(func(a, b int) bool { return h.lost(name(a), name(b)) || h.lost(name(b), name(a)) })
	for _, piece := range mesh.Components() {
		var names []string
		for _, host := range piece {
			names = append(names, name(host))
		}
		if slices.Contains(names, h.Host) {
			heard = names
		} else {
			unheard = append(unheard, names...)
		}
	}
	slices.Sort(unheard)
	return heard, unheard
}

func (h Hearing) lost(from, to string) bool {
	return slices.Contains(h.Lost, to) || slices.Contains(h.LinksDown, [2]string{from, to})
}

package topology

import (
	"fmt"
	"slices"
	"strings"
)

// AsDrawn returns the mesh with each node named by the label that its author sees. A label that several
// nodes share gets the id added, as in "Mill (7)". If the hosts that are known from elsewhere fit only
// the ids, as in a network that was set up by them, the ids stay.
func (t *Topology) AsDrawn(known ...string) (*Topology, error) {
	uses := map[string]int{}
	for id, label := range t.Labels {
		if label == "" {
			label = t.Names[id]
		}
		uses[label]++
	}
	names, d := slices.Clone(t.Names), newDraft()
	d.notes = t.Notes
	var shared []string
	for id, label := range t.Labels {
		if uses[label] > 1 {
			label = fmt.Sprintf("%s (%s)", label, t.Names[id])
			shared = append(shared, fmt.Sprintf("%q", label))
		}
		if label != "" {
			names[id] = label
		}
	}
	if slices.Equal(names, t.Names) {
		return t, nil
	}
	if hasAll(t.Names, known) && !hasAll(names, known) {
		byID := *t
		byID.Notes = append(slices.Clip(t.Notes), "hosts are named by the nodes' ids, since the names in use are not their labels")
		return &byID, nil
	}
	if len(shared) > 0 {
		d.notes = append(slices.Clip(d.notes), fmt.Sprintf("%d nodes share a label, so their ids were added: %.200s", len(shared), strings.Join(shared, ", ")))
	}
	for _, name := range names {
		if _, twice := d.labels[name]; twice {
			return nil, fmt.Errorf("two nodes would be named %q: change one label", name)
		}
		if err := d.addNode(name, ""); err != nil {
			return nil, fmt.Errorf("a label: %w", err)
		}
	}
	for _, link := range t.Links {
		d.addLink(names[link.A], names[link.B], link)
	}
	return d.finish()
}

func hasAll(names, wanted []string) bool {
	sorted := slices.Sorted(slices.Values(names))
	return !slices.ContainsFunc(wanted, func(name string) bool {
		_, found := slices.BinarySearch(sorted, name)
		return !found
	})
}

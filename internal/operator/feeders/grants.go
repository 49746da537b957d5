package feeders

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

const defaultRotation = 5 * time.Minute

var dispatcherSheet = layout{
	required: []string{"dispatcher", "limit MW"},
	decimals: []string{"limit MW", "alone MW"},
	guards:   regexp.MustCompile(`approv|alone|second|group|block|zone|rotat|limit`),
	measured: []string{"limit MW", "alone MW", "shortest rotation"},
	named:    []string{"dispatcher", "authority"},
	headings: map[string][]string{
		"dispatcher":        {"dispatcher", "agent"},
		"authority":         {"authority"},
		"limit MW":          {"limit", "limitmw", "limitkw"},
		"groups":            {"groups", "group"},
		"shortest rotation": {"shortestrotation", "rotation"},
		"approvers":         {"approvers", "approver", "approval"},
		"alone MW":          {"alone", "alonemw", "alonekw"},
	},
}

func (t *tables) layGrants(path string) (notes []string, err error) {
	b := t.body
	if path != "" {
		b.Grants = nil
		groups := indexOf("feeder in the group", b.Feeders, func(f *manifest.Feeder) string { return f.Group })
		notes, err = dispatcherSheet.read(path, func(r *row) {
			g := t.grant(r, groups)
			at, twice := slices.BinarySearchFunc(b.Grants, &g, func(x manifest.Grant, y *manifest.Grant) int { return manifest.CompareGrants(&x, y) })
			if twice {
				r.fail("%q has two rows for one authority", r.text("dispatcher"))
			}
			b.Grants = slices.Insert(b.Grants, at, g)
		})
		if err != nil {
			return nil, err
		}
	}
	// Taking a stolen host out of the inventory must not wait for an edit of this sheet.
	b.Grants = slices.DeleteFunc(b.Grants, func(g manifest.Grant) bool {
		a := &b.Authorities[g.Authority]
		proposes := slices.Contains(a.Proposers, g.Agent)
		if !proposes {
			notes = append(notes, fmt.Sprintf("dispatcher %q can give no orders, since the inventory does not make it a proposer of %q", b.Agents[g.Agent].Name, a.Name))
		}
		return !proposes
	})
	for _, g := range b.Grants {
		name := b.Agents[g.Agent].Name
		if able := step.NewTable(b, b.Authorities[g.Authority].Name).Approvers(name); len(able) < len(g.Approvers) {
			notes = append(notes, fmt.Sprintf("only %q can approve the orders of %q: an approver must be a dispatcher too, on another host", able, name))
		}
	}
	return notes, nil
}

func (t *tables) grant(r *row, groups *index) manifest.Grant {
	r.need("every row needs it", "dispatcher", "limit MW")
	g := manifest.Grant{
		Agent:   manifest.AgentID(t.agents.find(r, r.text("dispatcher"))),
		LimitKW: r.kilowatts("limit MW"), AloneKW: r.kilowatts("alone MW"), Rotation: cmp.Or(r.time("shortest rotation"), defaultRotation),
	}
	if r.err != nil {
		return g
	}
	g.Authority = t.authority(r, g.Agent)
	for _, name := range r.list("groups") {
		if at := groups.find(r, typed(name)); r.err == nil {
			g.Groups = append(g.Groups, groups.names[at])
		}
	}
	for _, name := range r.list("approvers") {
		g.Approvers = append(g.Approvers, manifest.AgentID(t.agents.find(r, name)))
	}
	if g.Approvers == nil && r.text("alone MW") == "" {
		g.AloneKW = g.LimitKW
	}
	return g
}

package api

import (
	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// releasesView returns nil for a host that has not said what it runs.
func releasesView(answer *upgrade.Answer) *qmeshv1.Releases {
	if answer == nil || answer.Running.Name == "" {
		return nil
	}
	binary := func(b upgrade.Binary) *qmeshv1.Binary {
		return &qmeshv1.Binary{Release: validText(b.Name), Sha256: b.SHA256.String()}
	}
	view := &qmeshv1.Releases{Architecture: validText(answer.Architecture), Running: binary(answer.Running), Trouble: validText(answer.Trouble)}
	for _, staged := range answer.Staged {
		if staged.SHA256 != answer.Running.SHA256 {
			view.Staged = append(view.Staged, binary(staged))
		}
	}
	return view
}

func releaseConcerns(n *node.Node) []string {
	if trouble := n.Upgrade.Trouble(); trouble != "" {
		return []string{"this host: " + validText(trouble)}
	}
	return nil
}

func (r *readings) addReleases(n *node.Node) {
	own := releasesView(n.Upgrade.Own())
	if own == nil {
		return
	}
	add := func(name, help string, b *qmeshv1.Binary) {
		r.add(name, help, 1, "release", "sha256", b.GetRelease(), b.GetSha256())
	}
	add("release_running", "1 for the binary that this host runs.", own.GetRunning())
	for _, staged := range own.GetStaged() {
		add("release_staged", "1 for each other binary that it could switch to.", staged)
	}
}

var errLeaving = refuse(connect.CodeUnavailable, "nothing was opened: this host is switching to another release, so try again in a moment")

// turnProposalsAway answers those that wait. A proposer whose call was cut off would have to learn what became of its slots before it tried again.
func turnProposalsAway(n *node.Node) { n.Proposals.Close(errLeaving) }

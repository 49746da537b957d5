package survey

import "github.com/quarantine-mesh/qmesh/internal/format/manifest"

// State is what works in a network while all its hosts run.
type State struct {
	// Stranded are the hosts, other than retired ones, outside the largest part of the mesh.
	Stranded []int
	// By authority: whether none of its hosts reaches a quorum, and otherwise the hosts whose loss alone would bring that about.
	Down         []bool
	SinglePoints [][]int
}

// Standing surveys a manifest in a time that is linear in its size for each authority.
func Standing(body *manifest.Body) State {
	n := newNetwork(body)
	state := State{Down: make([]bool, len(body.Authorities)), SinglePoints: make([][]int, len(body.Authorities))}
	state.Stranded = n.graph.CutOff()
	n.eachAuthority(func(id int) { state.SinglePoints[id], state.Down[id] = n.newStopper(id, nil).weakest() })
	return state
}

package survey

import "github.com/quarantine-mesh/qmesh/internal/format/graph"

// singlePoints returns, for each authority, the hosts whose loss alone leaves it down. For each loss it looks only at
// the hosts that are cut off, and at the authorities that they serve, so most losses cost nothing like the whole mesh.
func (n network) singlePoints(cuts []graph.Cut) [][]int {
	cutsOff, serves := make([]int, len(n.Hosts)), make([][]int, len(n.Hosts))
	for _, cut := range cuts {
		cutsOff[cut.Node] = cut.Size
	}
	for id, a := range n.Authorities {
		for host := range n.seats[id] {
			serves[host] = append(serves[host], id)
		}
		for _, opener := range a.Openers {
			serves[opener] = append(serves[opener], id)
		}
	}
	part, before, points := n.parts(), n.outlooks(), make([][]int, len(n.Authorities))
	for lost := range n.Hosts {
		home, moved := part[lost], []int{lost}
		part[lost] = 0
		for _, start := range n.graph.Neighbours(lost) {
			if part[start] == home {
				moved = append(moved, n.splitOff(part, start, len(n.Hosts)+1+start, cutsOff[lost])...)
			}
		}
		touched := make([]bool, len(n.Authorities))
		for _, host := range moved {
			for _, id := range serves[host] {
				touched[id] = true
			}
		}
		for id := range points {
			if before[id].Opener == "" || touched[id] && n.bestOutlook(id, part).Opener == "" {
				points[id] = append(points[id], lost)
			}
		}
		relabel(part, moved, home)
	}
	return points
}

// splitOff gives a new label to the hosts that start reaches within its part, and returns them.
// If there are more than most, they are the part that stays, and it changes nothing.
func (n network) splitOff(part []int, start, label, most int) []int {
	home, piece := part[start], []int{start}
	part[start] = label
	for i := 0; i < len(piece); i++ {
		if len(piece) > most {
			relabel(part, piece, home)
			return nil
		}
		for _, next := range n.graph.Neighbours(piece[i]) {
			if part[next] == home {
				part[next], piece = label, append(piece, next)
			}
		}
	}
	return piece
}

func relabel(part, hosts []int, label int) {
	for _, host := range hosts {
		part[host] = label
	}
}

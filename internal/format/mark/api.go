package mark

import qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"

// Of returns the mark in one entry of an agent's cursor.
func Of(p *qmeshv1.Position) Mark {
	if len(p.GetGaps()) == 0 {
		return Mark{Sequence: p.GetSequence()}
	}
	gaps := make([]Range, len(p.GetGaps()))
	for i, gap := range p.GetGaps() {
		gaps[i] = Range{gap.GetFirst(), gap.GetLast()}
	}
	return New(p.GetSequence(), gaps)
}

// Position returns m as one entry of an agent's cursor.
func (m Mark) Position(from string, session, life uint64) *qmeshv1.Position {
	p := &qmeshv1.Position{From: from, Session: session, Sequence: m.Sequence, Life: life}
	for _, gap := range m.Gaps {
		p.Gaps = append(p.Gaps, &qmeshv1.Gap{First: gap.First, Last: gap.Last})
	}
	return p
}

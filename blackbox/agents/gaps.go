package agents

import (
	"fmt"
	"strings"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
)

// gapNamedBy reads the error with which a host tells a follower of outcomes that it may have missed.
func gapNamedBy(told error) (gap record.Gap, err error) {
	_, words, _ := strings.Cut(told.Error(), `outcomes of "`)
	_, err = fmt.Sscanf(`"`+words, "%q in slots %d to %d", &gap.Last.Authority, &gap.First, &gap.Last.Number)
	gap.Pruned, gap.LateFailures = strings.Contains(words, "have pruned"), strings.Contains(words, "rounds have failed there after")
	return gap, err
}

// addGap leaves a follower's gap to the judge.
func (l *Load) addGap(h *host, call string, told error) {
	gap, err := gapNamedBy(told)
	if err != nil {
		l.refused(h, call, told)
	} else if h.Honest() {
		gap.Host, gap.At = h.index, l.now()
		l.note(func(r *record.Record) { r.Gaps = append(r.Gaps, gap) })
	}
}

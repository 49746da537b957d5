package plan

import (
	"testing"
)

func TestLabsOwnCountOfAmounts(t *testing.T) {
	p := planOf(t, "", "voting.amounts=[35,50]", "voting.tolerance=5")
	for want, amounts := range map[string][]int{"40": {35, 40, 50, 100}, "35": {35, 35, 100}, "": {35, 41, 50}} {
		if got := p.Winner(&Count{Amounts: amounts}, 4); got != want {
			t.Errorf("%v of 4 agents gave %q, want %q", amounts, got, want)
		}
	}
	if got := p.Winner(&Count{Amounts: []int{40, 40, 40}}, 6); got != "" {
		t.Errorf("just half of the agents gave %q", got)
	}
	for _, vote := range p.Votes(Round{}) {
		if name := vote.Choice.Name(); len(name) != 2 || name < "35" || name > "50" {
			t.Errorf("an agent asks for %q", name)
		}
	}
}

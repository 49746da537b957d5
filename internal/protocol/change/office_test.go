package change_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func voters(agents ...manifest.AgentID) func(*manifest.Body) {
	return func(b *manifest.Body) { b.Authorities[0].Voters = agents }
}

func operators(count, threshold int) func(*manifest.Body) {
	return func(b *manifest.Body) {
		for len(b.Operators) < count {
			b.Operators = append(b.Operators, keys.Public{byte(len(b.Operators))})
		}
		b.Threshold = threshold
	}
}

func TestOfficeRefusesWhatNoClearanceCouldMakeSafe(t *testing.T) {
	w := newWorld(t, retireAgents(5, 6), func(b *manifest.Body) {
		b.Archivers, b.Authorities[0].Openers = []manifest.HostID{5, 7}, []manifest.HostID{0, 1, 2, 6}
	})
	heavy := func(b *manifest.Body) { b.Agents[1].Host, b.Agents[2].Host, b.Agents[3].Host = 0, 0, 0 }
	oneArchiver := func(b *manifest.Body) { b.Archivers = b.Archivers[:1] }
	trial := func(b *manifest.Body) { b.Trial = true }
	for _, c := range []struct {
		each changes
		want string
	}{
		{changes{voters(0)}, "one voting host"},
		{changes{heavy}, ""},
		{changes{voters(0), trial}, ""},
		{changes{voters(0, 1, 2, 3)}, ""},
		{changes{revoke(1, 2, 3, 4)}, ""},
		{changes{operators(4, 2)}, "make it 3 or more"},
		{changes{operators(4, 3)}, ""},
		{changes{drop(8)}, `still has the agent "h8"`},
		{changes{drop(5), force}, "forces a handover, and retires"},
		{changes{drop(5)}, "still an archiver"},
		{changes{drop(6)}, "still opens the rounds"},
		{changes{func(b *manifest.Body) {
			asker := b.Authorities[0].Proposers[0]
			b.Grants = []manifest.Grant{{Agent: asker, Rotation: time.Minute, Approvers: []manifest.AgentID{manifest.AgentID(len(b.Agents))}}}
			b.Agents = append(b.Agents, manifest.Agent{Name: "second", Host: b.Agents[asker].Host})
		}}, "second person's approval"},
		{changes{func(b *manifest.Body) { b.ArchiveKeep = time.Hour }}, ""},
		{changes{oneArchiver}, "fewer than two archivers"},
		{changes{oneArchiver, trial}, ""},
		{changes{revoke(5)}, ""},
	} {
		w.want(c.want, change.CheckDraft(w.Chain, &w.draft(c.each...).Body))
	}
}

func TestPresentElectoratesAndThresholdsGoOn(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, voters(0))
	w.Chain = w.signUnchecked(w.draft(operators(3, 1)))
	w.want("", change.CheckDraft(w.Chain, &w.draft(harmless, w.rotate(0)).Body))
	w.want("one voting host", change.CheckDraft(w.Chain, &w.draft(voters(1)).Body))
	w.want("one voting host", change.CheckDraft(nil, &tooltest.Must(w.Chain.At(1)).Body))
}

func TestOnlyATrialBeginsWithoutArchiversAndItEndsOnlyWithTwo(t *testing.T) {
	w := newWorld(t)
	w.want("fewer than two archivers", change.CheckDraft(nil, &w.Chain.Latest().Body))
	w.Chain = tooltest.Must(w.sign(w.draft(func(b *manifest.Body) { b.Trial = true })))
	serious := w.draft(func(b *manifest.Body) { b.Trial = false })
	w.want("fewer than two archivers", change.CheckDraft(w.Chain, &serious.Body))
	serious.Archivers = []manifest.HostID{5, 7}
	w.want("", change.CheckDraft(w.Chain, &serious.Body))
}

func TestSignersAreToldOfTheLastCopiesThatARevocationTakes(t *testing.T) {
	w := newWorld(t)
	for want, revocation := range map[int]func(*manifest.Body){0: revoke(0), 1: revoke(0, 1, 2, 3)} {
		if lost, _, err := change.CostOfRevocations(w.Chain, &w.draft(revocation).Body); err != nil || len(lost) != want {
			t.Errorf("they are told of %v, want %d: %v", lost, want, err)
		}
	}
}

func TestKeySignsOneManifestOfEachNumber(t *testing.T) {
	w := newWorld(t)
	second, rival := &w.draft().Body, &w.draft(harmless).Body
	third := &w.unpublished(changes{func(*manifest.Body) {}, harmless}).Latest().Body
	record := tooltest.Must(tooltest.Must(change.Signings{}.With(second, "")).With(third, ""))
	if again := tooltest.Must(record.With(second, "")); !slices.Equal(again, record) {
		t.Errorf("after the same one again: %v", again)
	}
	for _, withdrawn := range []string{"", second.Hash().String()[:4], third.Hash().String()} {
		_, err := record.With(rival, withdrawn)
		w.want("--withdrawn "+second.Hash().String()[:16], err)
	}
	_, err := record[1:].With(rival, "") // Other keys signed the second, and this office has lost it.
	w.want("already signed manifest 3", err)

	record = tooltest.Must(record.With(rival, second.Hash().String()[:16]+","+third.Hash().String()))
	_, err = record.With(second, "")
	if w.want("already signed manifest 2", err); len(record) != 1 {
		t.Errorf("it still has %v", record)
	}
}

func TestWithdrawingOneManifestForgetsNoLaterOne(t *testing.T) {
	w := newWorld(t)
	b := &w.draft().Body
	record := change.Signings{{Network: b.Network, Number: 2, Hash: [32]byte{1}}, {Network: b.Network, Number: 3, Hash: [32]byte{2}}}
	_, err := record.With(b, record[0].Hash.String())
	w.want("manifest 3, with the hash "+record[1].Hash.String()[:16], err)
}

func TestWithdrawnManifestThatAnOldOfficeListsIsNotSignedAgain(t *testing.T) {
	w := newWorld(t)
	b := &w.draft().Body
	record := change.Signings{{Network: b.Network, Number: 2, Hash: b.Hash()}, {Network: b.Network, Number: 2, Hash: [32]byte{2}}}
	_, err := record.With(b, "")
	w.want("with the hash "+record[1].Hash.String()[:16], err)
}

// An office from a backup brings back a signing that the key has since withdrawn.
func TestWithdrawingOneOfTwoRivalsForgetsNeither(t *testing.T) {
	w := newWorld(t)
	b := &w.draft().Body
	record := change.Signings{{Network: b.Network, Number: 2, Hash: [32]byte{1}}, {Network: b.Network, Number: 2, Hash: [32]byte{2}}}
	old, published := record[0].Hash.String()[:16], record[1].Hash.String()[:16]
	_, err := record.With(b, old)
	w.want("with the hash "+published, err)
	if left := tooltest.Must(record.With(b, old+","+published)); len(left) != 1 {
		t.Errorf("it still has %v", left)
	}
}

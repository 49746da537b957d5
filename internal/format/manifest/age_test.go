package manifest_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// aged is a network whose manifests are too large to be kept whole, and every one of them as it was signed.
type aged struct {
	*manifest.Chain
	operator keys.Signer
	whole    [][]byte
}

func newAged(firstLayout bool, idleAgents int) *aged {
	body := sim.Layout("a-b b-c c-d d-a")
	body.FirstLayout = firstLayout
	other := body.Authorities[0]
	other.Name = "other"
	body.Authorities = append(body.Authorities, other)
	for i := range idleAgents {
		body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprintf("an agent that only sends messages %d", i)})
	}
	n := tooltest.Must(setup.Build(keys.Standard, keys.Seed{1}, body))
	return &aged{n.Chain, keys.Standard.NewSigner(n.Operator.Signing), n.Chain.Files()}
}

func (a *aged) amend(firstLayout bool, change func(*manifest.Draft), alsoSigning ...keys.Signer) {
	draft := a.Latest().Next(time.Unix(int64(len(a.whole)), 0), "")
	draft.FirstLayout = firstLayout
	change(draft)
	draft.SetTerms(a.Latest())
	for _, signer := range append(alsoSigning, a.operator) {
		draft.Sign(signer)
	}
	a.whole = append(a.whole, draft.Encode())
	a.Chain = tooltest.Must(a.Extend(draft.Encode()))
}

// grow adds manifests that change, in turn, all that the history tells of.
func (a *aged) grow(count int, firstLayout bool) {
	for range count {
		number := len(a.whole) + 1
		next := keys.Standard.NewSigner(keys.Seed{2, byte(number)})
		switch number % 16 {
		case 3:
			a.amend(firstLayout, func(d *manifest.Draft) { d.Hosts[1] = setup.Enrol("b", "b:1", next, 1) })
		case 5:
			a.amend(firstLayout, func(d *manifest.Draft) { d.Operators[0] = next.Public() }, next)
			a.operator = next
		case 7:
			a.amend(firstLayout, func(d *manifest.Draft) { d.Links[0].B = 3 - d.Links[0].B })
		case 9:
			a.amend(firstLayout, func(d *manifest.Draft) { d.Agents[9].Retired = !d.Agents[9].Retired })
		default:
			a.amend(firstLayout, func(d *manifest.Draft) { d.Agents = append(d.Agents, manifest.Agent{Name: fmt.Sprint(number)}) })
		}
	}
}

func size(files [][]byte) int { return len(bytes.Join(files, nil)) }

func TestEveryOldManifestIsRebuiltAndToldOfTruly(t *testing.T) {
	tooltest.Slow(t)
	for _, firstLayout := range []int{0, 12, 40} {
		a := newAged(firstLayout > 0, 600)
		a.grow(max(0, firstLayout-1), true)
		a.grow(40-len(a.whole), false)
		if kept := size(a.Files()); kept > 3*len(a.whole[0]) {
			t.Errorf("40 manifests of %d bytes take %d", len(a.whole[0]), kept)
		}
		for _, chain := range []*manifest.Chain{a.Chain, tooltest.Must(manifest.NewChain(keys.Standard, a.Files()...)), tooltest.Must(manifest.NewChain(keys.Standard, a.whole...))} {
			for i, file := range a.whole {
				number := uint64(i + 1)
				m := tooltest.Must(chain.At(number))
				key, active, _ := chain.KeyAt(number, 1)
				if !bytes.Equal(m.File(), file) || key != m.Hosts[1].Key || !active || tooltest.Must(chain.LinkedAt(number, 2, 0)) != m.Linked(0, 2) ||
					chain.DigestAt(number, "x", nil) != m.Digest("x", nil) {
					t.Fatalf("%d of the first layout: manifest %d differs", firstLayout, number)
				}
			}
			if terms := chain.Terms(0); !slices.Equal(terms, []uint64{1, 3, 19, 35}) || chain.AgentSince(9) != 25 {
				t.Errorf("terms %v, and an agent back since %d", terms, chain.AgentSince(9))
			}
		}
	}
}

func TestAStartReadsFewFilesAndAChangeIsSmall(t *testing.T) {
	tooltest.Slow(t)
	a := newAged(false, 600)
	for len(a.whole) < 200 {
		a.amend(false, func(d *manifest.Draft) { d.Agents = append(d.Agents, manifest.Agent{Name: fmt.Sprint(len(a.whole))}) })
	}
	read := map[uint64]bool{}
	tooltest.Must(manifest.Shelf(func(number uint64) ([]byte, error) {
		read[number] = true
		return a.Kept(number)
	}).Open(keys.Standard, 200))
	if change := tooltest.Must(a.Change(200)); len(read) > 8 || len(change) > 600 {
		t.Errorf("a start read %d files, and the change has %d bytes", len(read), len(change))
	}
}

func TestAnExcerptGivesTheElectorateAndSaysWhatItCannotJudge(t *testing.T) {
	tooltest.Slow(t)
	a := newAged(false, 3000)
	a.grow(60, false)
	files := tooltest.Must(a.Excerpt(0, 3))
	chain := tooltest.Must(manifest.NewChain(keys.Standard, files...))
	if size(files) > len(a.whole[0])/10 || chain.Latest().NetworkID() != a.Latest().NetworkID() || !slices.Equal(chain.Terms(0), a.Terms(0)) {
		t.Fatalf("%d bytes, with the terms %v", size(files), chain.Terms(0))
	}
	for _, term := range []uint64{3, 19, 51} {
		got, want := tooltest.Must(chain.Term(0, term)), tooltest.Must(a.At(term))
		if !reflect.DeepEqual(got.Electorate(0).Members, want.Electorate(0).Members) || got.Hosts[1].Key != want.Hosts[1].Key ||
			got.Hosts[1].Seats[0].Key != want.Hosts[1].Seats[0].Key || got.Issued != want.Issued || got.Digest("x", nil) != want.Digest("x", nil) {
			t.Errorf("term %d differs", term)
		}
	}
	_, otherTerm := chain.Term(0, 35)
	_, otherAuthority := chain.Term(1, 3)
	_, whole := chain.At(61)
	_, noTerm := chain.Term(0, 4)
	for _, err := range []error{otherTerm, otherAuthority, whole} {
		if !errors.Is(err, manifest.ErrCannotJudge) || errors.Is(err, manifest.ErrUnknownManifest) {
			t.Errorf("got %v", err)
		}
	}
	if !errors.Is(noTerm, manifest.ErrNoSuchTerm) {
		t.Errorf("got %v", noTerm)
	}
}

func TestNoByteOfAnExcerptCanBeChanged(t *testing.T) {
	tooltest.Slow(t)
	a := newAged(false, 10)
	a.grow(5, false)
	files := tooltest.Must(a.Excerpt(0, 1))
	for i, file := range files {
		for at := range len(file) + 1 {
			changed := slices.Clone(files)
			changed[i] = append(bytes.Clone(file), 0)
			if at < len(file) {
				changed[i] = changed[i][:len(file)]
				changed[i][at] ^= 1
			}
			if chain, err := manifest.NewChain(keys.Standard, changed...); err == nil && chain.Latest().NetworkID() == a.Latest().NetworkID() {
				t.Fatalf("byte %d of file %d is not checked", at, i)
			}
		}
	}
}

func TestReplacedOperatorsCannotMisleadWhoeverTrustsALaterManifest(t *testing.T) {
	a := newAged(false, 10)
	a.grow(3, false)
	thief := *a
	thief.whole = slices.Clone(a.whole)
	a.grow(2, false) // Manifest 5 replaces the operator.
	trusted := [][]byte{a.whole[5]}
	for range 4 {
		thief.amend(false, func(d *manifest.Draft) { d.Note = "forged" })
		for _, offered := range [][][]byte{thief.Files(), tooltest.Must(thief.Excerpt(0, 3))} {
			if _, err := manifest.NewChainTrusting(keys.Standard, trusted, offered); err == nil {
				t.Errorf("forged manifest %d was taken", thief.Latest().Number)
			}
		}
	}
	old := tooltest.Must(tooltest.Must(manifest.NewChain(keys.Standard, a.whole[:2]...)).Excerpt(0, 1))
	if chain := tooltest.Must(manifest.NewChainTrusting(keys.Standard, trusted, old)); !slices.Equal(chain.Terms(0), []uint64{1, 3}) || tooltest.Must(chain.Term(0, 1)).Number != 1 {
		t.Errorf("an old excerpt hides the term %v", chain.Terms(0))
	}
}

func TestAnOlderNetworkHasSmallExcerptsForThoseWhoTrustItsNextManifest(t *testing.T) {
	tooltest.Slow(t)
	for _, agents := range []int{10, 12000} {
		a := newAged(true, agents)
		a.grow(1, true)
		a.amend(false, func(*manifest.Draft) {})
		a.amend(false, func(*manifest.Draft) {})
		files := tooltest.Must(a.Excerpt(0, 1))
		chain := tooltest.Must(manifest.NewChainTrusting(keys.Standard, [][]byte{tooltest.Must(a.Kept(3))}, files))
		if size(files) > 10_000 || len(tooltest.Must(chain.Term(0, 1)).Electorate(0).Members) != 4 {
			t.Errorf("%d bytes", size(files))
		}
		if _, err := manifest.NewChain(keys.Standard, files...); errors.Is(err, manifest.ErrCannotJudge) != (agents > 10) || (err == nil) != (agents == 10) {
			t.Errorf("%d agents, by the identity alone: %v", agents, err)
		}
	}
}

func TestAManifestThatMisstatesTheHistoryIsRefused(t *testing.T) {
	a, fork := newAged(false, 10), newAged(false, 10)
	a.amend(false, func(*manifest.Draft) {})
	fork.amend(false, func(d *manifest.Draft) { d.Links = d.Links[1:] })
	draft := fork.Latest().Next(time.Now(), "")
	draft.Previous = a.Latest().Hash
	draft.Sign(a.operator)
	if _, err := a.Extend(draft.Encode()); err == nil || !bytes.Contains([]byte(err.Error()), []byte("is not true")) {
		t.Fatalf("got %v", err)
	}
}

func TestAnUnsignedManifestIsRefusedBeforeItIsDecoded(t *testing.T) {
	tooltest.Slow(t)
	for _, firstLayout := range []bool{true, false} {
		a := newAged(true, 0)
		draft := a.Latest().Next(time.Now(), "")
		draft.FirstLayout = firstLayout
		for id := range 200_000 {
			draft.Agents = append(draft.Agents, manifest.Agent{Name: fmt.Sprint(id)})
		}
		file := draft.Encode()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := a.Extend(file)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, manifest.ErrTooFewSignatures) || allocated > 3*uint64(len(file))/2 {
			t.Errorf("%d bytes cost %d: %v", len(file), allocated, err)
		}
	}
}

func TestOldManifestsLeaveMemory(t *testing.T) {
	tooltest.Slow(t)
	a := newAged(false, 20_000)
	a.grow(40, false)
	a.whole = nil
	for number := range a.Latest().Number {
		tooltest.Must(a.At(number + 1))
	}
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	if stats.HeapAlloc > 16<<20 {
		t.Errorf("%d MiB are in use", stats.HeapAlloc>>20)
	}
	runtime.KeepAlive(a)
}

// A host keeps what it was sent, so bytes that no hash covers would damage its folder.
func TestAChangedDifferenceIsRefusedOrGivesTheSameManifest(t *testing.T) {
	tooltest.Slow(t)
	for _, firstLayout := range []bool{true, false} {
		a := newAged(firstLayout, 600)
		before := a.Chain
		a.grow(1, firstLayout)
		change := tooltest.Must(a.Change(2))
		for at := range change {
			longer := slices.Insert(bytes.Clone(change), at, 0)
			flipped := bytes.Clone(change)
			flipped[at]++
			for _, file := range [][]byte{longer, flipped, slices.Insert(bytes.Clone(flipped), min(at+2+int(change[at]&127)+128*int(change[min(at+1, len(change)-1)]), len(change)), 0)} {
				if chain, err := before.Extend(file); err == nil && !bytes.Equal(tooltest.Must(chain.Kept(2)), tooltest.Must(a.Kept(2))) {
					t.Fatalf("a change at byte %d was kept", at)
				}
			}
		}
	}
}

// FuzzChain replaces one file of an excerpt, or the newest difference.
func FuzzChain(f *testing.F) {
	a := newAged(false, 600)
	a.grow(3, false)
	before := a.Chain
	a.grow(1, false)
	for _, file := range append(tooltest.Must(a.Excerpt(0, 1)), tooltest.Must(a.Change(5))) {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if chain, err := before.Extend(data); err == nil && chain.Latest().Hash != a.Latest().Hash {
			t.Fatal("a manifest that nobody signed was taken")
		}
		for i := range tooltest.Must(a.Excerpt(0, 1)) {
			files := tooltest.Must(a.Excerpt(0, 1))
			files[i] = data
			if chain, err := manifest.NewChain(keys.Standard, files...); err == nil {
				if m, err := chain.Term(0, 1); err == nil && m.Hash != a.Latest().NetworkID() {
					t.Fatal("another first term")
				}
			}
		}
	})
}

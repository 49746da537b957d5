package junction_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

type favours struct {
	keys.Suite
	asked [][]keys.Public
}

func (f *favours) Favour(some []keys.Public) { f.asked = append(f.asked, some) }

// favoured tells all hosts of their manifest again, and returns what they then ask for.
func (m *mesh) favoured() [][]keys.Public {
	latest := m.Chain.Latest()
	f := &favours{Suite: latest.Suite}
	latest.Suite = f
	for _, host := range m.Hosts {
		host.Node.Env.ManifestChanged.Fire()
	}
	m.Run(time.Second)
	return f.asked
}

func TestOnlyTheJunctionsOfALargeMeshPrepareForEachOthersDockets(t *testing.T) {
	m, _ := newFlocks()
	key := func(name string) keys.Public { return m.Chain.Latest().Hosts[m.id(name)].Key }
	asked := m.favoured()
	others := []keys.Public{key("j"), key("k")}
	if len(asked) != 3 || !slices.ContainsFunc(asked, func(some []keys.Public) bool { return slices.Equal(some, others) }) {
		t.Errorf("hosts favour %v, want a, j and k each to favour the other two", asked)
	}
	if asked := newMesh("a-j a-k j-k j-u").favoured(); len(asked) > 0 {
		t.Errorf("%d hosts of a small mesh favour keys", len(asked))
	}
}

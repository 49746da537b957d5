package manifest

import (
	"slices"
	"sync"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// recentBytes bounds the old manifests that stay in memory, by the size of their files, beside
// those that judge a present term. The least recently used one goes, and can be rebuilt.
const recentBytes = 5 << 20

// recent holds rebuilt manifests for a chain and all that are made from it.
type recent struct {
	mu       sync.Mutex
	held     map[keys.Hash]*recentManifest
	uses     uint64
	onDamage func(error)
	// sound holds the hash of each file that has been checked.
	sound sync.Map
}

type recentManifest struct {
	*Manifest
	used uint64
}

func (r *recent) get(hash keys.Hash, latest *Manifest, rebuild func() (*Manifest, error)) (*Manifest, error) {
	if m := r.find(hash); m != nil {
		return m, nil
	}
	m, err := rebuild()
	if err != nil {
		return nil, err
	}
	return r.add(hash, m, latest), nil
}

func (r *recent) find(hash keys.Hash) *Manifest {
	r.mu.Lock()
	defer r.mu.Unlock()
	held := r.held[hash]
	if held == nil {
		return nil
	}
	r.uses++
	held.used = r.uses
	return held.Manifest
}

func (r *recent) keep(m, latest *Manifest) { r.add(m.Hash, m, latest) }

// add returns m, or the one that another goroutine has added meanwhile.
func (r *recent) add(hash keys.Hash, m, latest *Manifest) *Manifest {
	r.mu.Lock()
	defer r.mu.Unlock()
	if held := r.held[hash]; held != nil {
		return held.Manifest
	}
	r.uses++
	r.held[hash] = &recentManifest{m, r.uses}
	present := map[uint64]bool{}
	for i := range latest.Authorities {
		present[latest.Authorities[i].Term] = true
	}
	for {
		bytes, oldest := 0, hash
		for key, held := range r.held {
			if !present[held.Number] || !held.judges.Load() {
				bytes += held.size
				if held.used < r.held[oldest].used {
					oldest = key
				}
			}
		}
		if bytes <= recentBytes || oldest == hash {
			return m
		}
		delete(r.held, oldest)
	}
}

func (r *recent) checkOnce(number uint64, file []byte, check func() error) error {
	sum := keys.Sum(file)
	if known, _ := r.sound.Load(number); known == sum {
		return nil
	}
	err := check()
	if err == nil {
		r.sound.Store(number, sum)
	}
	return err
}

// OnDamage has the chain, and all that are made from it, call f when an old manifest cannot be rebuilt, or passed on.
func (c *Chain) OnDamage(f func(error)) {
	c.recent.mu.Lock()
	defer c.recent.mu.Unlock()
	c.recent.onDamage = f
}

func (r *recent) damaged(err error) {
	r.mu.Lock()
	report := r.onDamage
	r.mu.Unlock()
	if report != nil {
		report(err)
	}
}

// share makes a new manifest use another's memory wherever they say the same.
func (b *Body) share(other *Body) {
	b.Links = shareList(b.Links, other.Links, func(*Link, *Link) {})
	b.Agents = shareList(b.Agents, other.Agents, func(agent, same *Agent) {
		if agent.Name == same.Name {
			agent.Name = same.Name
		}
	})
	for id := range min(len(b.Authorities), len(other.Authorities)) {
		b.Authorities[id].Voters = shareList(b.Authorities[id].Voters, other.Authorities[id].Voters, func(_, _ *AgentID) {})
	}
	for id := range min(len(b.Hosts), len(other.Hosts)) {
		b.Hosts[id].Seats = shareList(b.Hosts[id].Seats, other.Hosts[id].Seats, func(_, _ *Seat) {})
	}
}

// shareList returns the start of other if that equals list. Otherwise it shares what it can of each item.
func shareList[T comparable](list, other []T, share func(item, same *T)) []T {
	if len(list) <= len(other) && slices.Equal(list, other[:len(list)]) {
		return slices.Clip(other[:len(list)])
	}
	for i := range min(len(list), len(other)) {
		share(&list[i], &other[i])
	}
	return list
}

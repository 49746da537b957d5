// Package quarantine keeps a host's set of proofs, one for each culprit. It
// checks them, passes them on hop by hop, and decides what each culprit may
// still carry.
package quarantine

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/siem"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// table maps the order of arrival, and the manifest as of which it was first found true, to a proof. Neighbours refill it if it is lost.
const table core.Table = "proofs"

// longAgo is when a proof that was read from disk counts as having arrived.
const longAgo = -24 * time.Hour

// Record is a proof that this host holds.
type Record struct {
	proof.Conviction
	// Received is when this host first held it, by its own wall clock. It is only for people to read.
	Received time.Time

	since   time.Duration
	drained bool   // The rounds that were in flight when it arrived are over.
	offer   []byte // The packet that passes it on, once signed.
}

// Keeper implements core.Standing.
type Keeper struct {
	// Added fires for each new culprit, before the rest of the host acts on it.
	Added core.Event[*Record]

	env         *core.Env
	records     []*Record // In order of arrival. The manifests' keys bound it.
	byKey       map[keys.Public]*Record
	byHost      map[core.HostID]*Record // Only proofs that quarantine a host now.
	nextKey     uint64
	containment *Containment // Computed when first needed.
	exchange    exchange
	canvass     canvass
}

// New reads the proofs on disk, and sets env.Standing.
func New(env *core.Env) *Keeper {
	k := &Keeper{env: env, byKey: map[keys.Public]*Record{}, byHost: map[core.HostID]*Record{}}
	env.Standing = k
	k.exchange.init(k)
	k.canvass.init(k)
	k.load()
	env.ManifestChanged.Watch(k.rematch)
	return k
}

// load checks every stored proof again, because this host is about to vouch for it.
func (k *Keeper) load() {
	k.env.Disk.Scan(table, nil, func(key, value []byte) bool {
		place := wire.NewReader(key)
		k.nextKey = place.Fixed64() + 1
		r := wire.NewReader(value)
		received := time.UnixMilli(r.Int())
		p, err := proof.Decode(r.Rest())
		var verdict proof.Conviction
		if err == nil {
			verdict, err = establishFrom(k.env.Chain, p, place.Uint())
		}
		if err != nil {
			k.env.Log.Error("a stored proof is damaged; neighbours will send it again", "entry", k.nextKey-1, "cause", err)
		} else if k.byKey[verdict.Finding.Key] == nil {
			k.index(&Record{Conviction: verdict, Received: received, since: longAgo, drained: true})
		}
		return true
	})
}

// Recall takes up those of some proofs, which this host held once, that its store has lost. A confined culprit brings none against itself,
// so the hosts behind it have no other source. Call it before the host starts.
func (k *Keeper) Recall(proofs [][]byte) {
	held := map[string]bool{}
	for _, encoded := range k.Encoded() {
		held[string(encoded)] = true
	}
	for _, encoded := range proofs {
		p, err := proof.Decode(encoded)
		if err != nil || held[string(encoded)] {
			continue
		}
		// One that is false here was found on another branch.
		if verdict, err := establishFrom(k.env.Chain, p, 1); err == nil && k.byKey[verdict.Finding.Key] == nil {
			k.keep(&Record{Conviction: verdict, Received: k.env.Wall(), since: longAgo, drained: true})
		}
	}
}

// Encoded returns the proofs in the form that Recall takes.
func (k *Keeper) Encoded() (proofs [][]byte) {
	for _, record := range k.records {
		proofs = append(proofs, proof.Encode(record.Proof))
	}
	return proofs
}

// establishFrom judges a proof as of the first manifest, from a given one on, that is new enough. Version 2 stored no number.
func establishFrom(chain *manifest.Chain, p core.Proof, asOf uint64) (proof.Conviction, error) {
	for asOf = max(asOf, 1); asOf < chain.Horizon(); asOf++ {
		then, _ := chain.AsOf(asOf) // It is within the chain.
		if conviction, err := proof.Establish(then, p); !errors.Is(err, manifest.ErrUnknownManifest) {
			return conviction, err
		}
	}
	return proof.Establish(chain, p)
}

// admit takes a true proof, and returns nil if its culprit is not new.
func (k *Keeper) admit(verdict proof.Conviction) *Record {
	if k.byKey[verdict.Finding.Key] != nil {
		return nil
	}
	record := &Record{Conviction: verdict, Received: k.env.Wall(), since: k.env.Now()}
	k.keep(record)
	k.env.Disk.Sync(func(error) {}) // Nothing waits for it, and the store tries again if it fails.

	news := "host quarantined"
	if !k.env.Manifest().Trusts(verdict.Finding.Host, verdict.Finding.Key) {
		news = "proof against a key that is no longer in use; make sure that its host was cleaned"
	}
	k.env.Log.Warn(news, siem.Quarantine.By(k.env.Manifest().Hosts[verdict.Finding.Host].Name), "proof", proof.Explain(k.env.Chain, verdict.Finding))
	k.env.After(k.longestRound(), func() {
		record.drained = true
		k.env.StandingChanged.Fire()
	})
	k.Added.Fire(record)
	k.env.StandingChanged.Fire()
	return record
}

func (k *Keeper) keep(record *Record) {
	k.index(record)

	var key, value wire.Writer
	key.Fixed64(k.nextKey)
	key.Uint(record.AsOf)
	k.nextKey++
	value.Int(record.Received.UnixMilli())
	value.Raw(proof.Encode(record.Proof))
	k.env.Disk.Put(table, key, value)
}

func (k *Keeper) longestRound() (longest time.Duration) {
	for _, authority := range k.env.Manifest().Authorities {
		longest = max(longest, authority.Deadline)
	}
	return longest
}

func (k *Keeper) index(record *Record) {
	k.records = append(k.records, record)
	k.byKey[record.Finding.Key] = record
	k.match(record)
}

// match quarantines the holder of a convicted key, and never the holder of its successor: retired keys get stolen,
// and nothing in a proof tells that from a cheat whose key was rotated. The operator's tools refuse such a rotation.
func (k *Keeper) match(record *Record) {
	k.containment = nil
	if holder, ok := k.env.Manifest().HostByKey(record.Finding.Key); ok {
		k.byHost[holder] = record
	}
}

// rematch lets a host that was readmitted start clean.
func (k *Keeper) rematch() {
	clear(k.byHost)
	for _, record := range k.records {
		k.match(record)
	}
	if len(k.records) > 0 {
		k.env.StandingChanged.Fire()
	}
}

// Convicted implements core.Standing.
func (k *Keeper) Convicted(key keys.Public) (core.Proof, time.Duration, bool) {
	record := k.byKey[key]
	if record == nil {
		return core.Proof{}, 0, false
	}
	return record.Proof, record.since, true
}

// Quarantined implements core.Standing.
func (k *Keeper) Quarantined(host core.HostID) bool { return k.byHost[host] != nil }

// Informed implements core.Standing.
func (k *Keeper) Informed() bool { return !k.canvass.blank.Pending() && !k.canvass.saving }

// Carriage implements core.Standing.
func (k *Keeper) Carriage(host core.HostID) core.Carriage {
	if record := k.byHost[host]; record == nil || !record.drained {
		return core.Carries
	}
	return k.Containment().Carriage(host)
}

// Containment returns what the proofs held now lead to, drained or not.
func (k *Keeper) Containment() *Containment {
	if k.containment == nil {
		k.containment = Contain(k.env.Manifest().Graph(), func(host int) bool { return k.Quarantined(core.HostID(host)) })
	}
	return k.containment
}

// Against returns the proof that quarantines a host, or nil.
func (k *Keeper) Against(host core.HostID) *Record { return k.byHost[host] }

// RekeyedUnawares reports whether an earlier key of a host is guilty and the operator may not have known: no readmission has followed
// that key, or the proof was found only after the host got its present one. An intruder may hold both keys.
func (k *Keeper) RekeyedUnawares(host core.HostID) bool {
	m := k.env.Manifest()
	return m.Active(host) && slices.ContainsFunc(k.records, func(record *Record) bool {
		if record.Finding.Host != host {
			return false
		}
		then, _, _ := k.env.Chain.KeyAt(record.AsOf, host) // This host has judged the proof as of that manifest.
		return then != record.Finding.Key && m.Trusts(host, then) || k.env.Chain.RotatedIn(host, record.Finding.Key) != 0
	})
}

// Records returns the proofs in the order in which they arrived, which a restart
// keeps, so that an index into the result is a cursor. The caller must not change them.
func (k *Keeper) Records() []*Record { return slices.Clip(k.records) }

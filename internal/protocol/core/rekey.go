package core

// OnNewKey calls f for each host whose key a manifest replaces. What a host knows of a peer belongs
// to the peer's key: the last key's debts, numbers and misdeeds must not burden the next.
func (e *Env) OnNewKey(f func(HostID)) {
	last := e.Manifest()
	e.ManifestChanged.Watch(func() {
		was := last.Hosts
		last = e.Manifest()
		for id := range was {
			if was[id].Key != last.Hosts[id].Key {
				f(HostID(id))
			}
		}
	})
}

// PerKey returns a table of peers from which each entry goes when its host gets a new key.
func PerKey[V any](env *Env) map[HostID]V {
	table := map[HostID]V{}
	env.OnNewKey(func(host HostID) { delete(table, host) })
	return table
}

// Entry returns a table's entry for a key, which it adds as a zero value if there is none.
func Entry[K comparable, V any](table map[K]*V, key K) *V {
	if table[key] == nil {
		table[key] = new(V)
	}
	return table[key]
}

package relay

// index finds a share's children by key. Most flows last for one frame, and a map is slow to add and delete.
type index struct {
	buckets [32]*share
	count   int
}

// place returns the pointer to the child with a key, or the end of its bucket.
func (x *index) place(key int) **share {
	at := &x.buckets[key%len(x.buckets)]
	for *at != nil && (*at).key != key {
		at = &(*at).chained
	}
	return at
}

// find returns nil if there is no such child, or no index.
func (x *index) find(key int) *share {
	if x == nil {
		return nil
	}
	return *x.place(key)
}

func (x *index) add(child *share) {
	*x.place(child.key) = child
	x.count++
}

func (x *index) remove(child *share) {
	*x.place(child.key) = child.chained
	x.count--
}

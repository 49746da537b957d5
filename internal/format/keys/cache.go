package keys

import "sync"

// cache holds at least the last so many values that were put in it, and at most twice as many.
type cache[K comparable, V any] struct {
	mu           sync.Mutex
	newer, older map[K]V
}

func (c *cache[K, V]) get(key K, size int, build func(K) V) V {
	c.mu.Lock()
	value, ok := c.newer[key]
	if !ok {
		value, ok = c.older[key]
	}
	c.mu.Unlock()
	if !ok {
		value = build(key) // Without the lock, so that an urgent job never waits for a background one.
		c.put(key, size, value)
	}
	return value
}

func (c *cache[K, V]) put(key K, size int, value V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newer == nil || len(c.newer) >= size {
		c.older, c.newer = c.newer, map[K]V{}
	}
	c.newer[key] = value
}

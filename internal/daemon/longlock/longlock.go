// Package longlock has a lock whose holder may wait for a timer. A goroutine that waits for
// a sync.Mutex stops the clock of testing/synctest, so that timer would never ring.
package longlock

import "sync"

// Mutex is used as a sync.Mutex is. Its zero value is unlocked.
type Mutex struct {
	made sync.Once
	held chan struct{}
}

// Lock waits for the lock.
func (m *Mutex) Lock() {
	m.made.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock is for the holder.
func (m *Mutex) Unlock() { <-m.held }

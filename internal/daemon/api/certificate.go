package api

import (
	"crypto/tls"
	"os"
	"sync"
	"time"
)

// renewable is a certificate that follows its files. While those are unreadable or do not match, the last good one serves.
type renewable struct {
	certFile, keyFile string

	mu      sync.Mutex
	current *tls.Certificate
	changed [2]time.Time // When the files did, as of the last load that worked.
}

func (r *renewable) refresh() error {
	var changed [2]time.Time
	for i, file := range []string{r.certFile, r.keyFile} {
		info, err := os.Stat(file)
		if err != nil {
			return err
		}
		changed[i] = info.ModTime()
	}
	if changed == r.changed {
		return nil
	}
	loaded, err := tls.LoadX509KeyPair(r.certFile, r.keyFile)
	if err == nil {
		r.current, r.changed = &loaded, changed
	}
	return err
}

func (r *renewable) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = r.refresh() // A renewal writes one file before the other.
	return r.current, nil
}

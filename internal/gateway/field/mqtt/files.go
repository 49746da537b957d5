package mqtt

import (
	"errors"
	"time"
)

// filesWait is how long a new connection waits for its files.
const filesWait = 200 * time.Millisecond

var errFilesHang = errors.New("its files are slow to read, so it uses what they last held")

// files holds passwords and certificates, which are renewed while the gateway runs.
type files struct {
	read func() (access, error)
	// pending brings the result of the read that is under way, if one is. A disk that hangs gets no second.
	pending chan filesRead
}

type filesRead struct {
	access
	err error
}

// renew reads the files anew. If they cannot be read now, as in the middle of their renewal, the last stay in use, since a trip waits for no disk.
func (f *files) renew(a *access) error {
	if f.pending == nil {
		f.pending = make(chan filesRead, 1)
		go func(done chan<- filesRead) {
			renewed, err := f.read()
			done <- filesRead{renewed, err}
		}(f.pending)
	}
	select {
	case r := <-f.pending:
		if f.pending = nil; r.err == nil {
			*a = r.access
		}
		return r.err
	case <-time.After(filesWait):
		return errFilesHang
	}
}

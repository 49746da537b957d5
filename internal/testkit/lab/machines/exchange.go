package machines

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// maxQueuedNotes bounds what waits for one machine. Past it the machine is
	// taken for dead, and further notes for it are dropped.
	maxQueuedNotes = 4096
	maxNoteBytes   = 1 << 20
	retryPause     = 100 * time.Millisecond
	clockProbes    = 9
)

// requestTimeout is a variable for the tests, which must outlast a machine that stalls.
var requestTimeout = 2 * time.Second

// Exchange carries notes of type N among the labs of one run, each to all.
// A note tells what its lab observed, and never orders anything. Notes from one
// lab arrive in order and at least once, unless a machine dies: nothing waits
// for one that has.
type Exchange[N any] struct {
	run       string
	addresses []string
	queues    []chan []byte // nil for this machine
	client    *http.Client
	routes    *http.ServeMux
	server    *http.Server
	stop      context.CancelFunc
	workers   sync.WaitGroup
}

// Join starts the exchange of machine self, which listens on listener. Labs
// whose run differs ignore each other. heard may be called concurrently.
func Join[N any](run string, self int, addresses []string, listener net.Listener, heard func(N)) *Exchange[N] {
	ctx, stop := context.WithCancel(context.Background())
	routes := http.NewServeMux()
	routes.HandleFunc("POST /"+run+"/note", func(w http.ResponseWriter, r *http.Request) {
		var note N
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxNoteBytes)).Decode(&note); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		heard(note)
	})
	routes.HandleFunc("POST /"+run+"/clock", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(time.Now()) // The asker sees any failure.
	})
	e := &Exchange[N]{
		run: run, addresses: addresses, queues: make([]chan []byte, len(addresses)), stop: stop, routes: routes,
		client: &http.Client{Transport: &http.Transport{}},
		server: &http.Server{Handler: routes, ReadHeaderTimeout: requestTimeout},
	}
	e.workers.Go(func() { _ = e.server.Serve(listener) }) // Ends with Close.
	for m := range addresses {
		if m != self {
			e.queues[m] = make(chan []byte, maxQueuedNotes)
			e.workers.Go(func() { e.deliver(ctx, m) })
		}
	}
	return e
}

// Share sends a note to every other lab, without waiting.
func (e *Exchange[N]) Share(note N) {
	body, err := json.Marshal(note)
	if err != nil {
		panic(err) // Notes are the lab's own plain structs.
	}
	for _, queue := range e.queues {
		select {
		case queue <- body:
		default:
		}
	}
}

func (e *Exchange[N]) deliver(ctx context.Context, machine int) {
	for {
		select {
		case <-ctx.Done():
			return
		case body := <-e.queues[machine]:
			for ctx.Err() == nil {
				if _, err := e.post(ctx, machine, "note", body); err == nil {
					break
				}
				time.Sleep(retryPause)
			}
		}
	}
}

func (e *Exchange[N]) post(ctx context.Context, machine int, what string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := e.ask(ctx, machine, what, body)
	if err != nil {
		return nil, err
	}
	answer, err := io.ReadAll(io.LimitReader(response, maxNoteBytes))
	return answer, errors.Join(err, response.Close())
}

func (e *Exchange[N]) ask(ctx context.Context, machine int, what string, body []byte) (io.ReadCloser, error) {
	url := fmt.Sprintf("http://%s/%s/%s", e.addresses[machine], e.run, what)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := e.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answers %q: was it given another scenario, machine list or start time?", e.addresses[machine], response.Status)
		return nil, errors.Join(err, response.Body.Close())
	}
	return response.Body, nil
}

// Offer lets the other labs fetch the file that path names for each number. An empty path offers none.
func (e *Exchange[N]) Offer(path func(number int) string) {
	e.routes.HandleFunc("POST /"+e.run+"/file/{number}", func(w http.ResponseWriter, r *http.Request) {
		number, err := strconv.Atoi(r.PathValue("number"))
		if err != nil || path(number) == "" {
			http.NotFound(w, r)
			return
		}
		http.ServeFile(w, r, path(number))
	})
}

// Fetch copies a file that another lab offers.
func (e *Exchange[N]) Fetch(ctx context.Context, machine, number int, to io.Writer) error {
	response, err := e.ask(ctx, machine, fmt.Sprint("file/", number), nil)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, response)
	return errors.Join(err, response.Close())
}

// Offset measures how far this machine's clock is ahead of another's, by the
// quickest of several round trips. The true offset is within margin of it.
func (e *Exchange[N]) Offset(ctx context.Context, machine int) (offset, margin time.Duration, err error) {
	for probe := range clockProbes {
		sent := time.Now()
		answer, err := e.post(ctx, machine, "clock", nil)
		half := time.Since(sent) / 2
		var theirs time.Time
		if err == nil {
			err = json.Unmarshal(answer, &theirs)
		}
		if err != nil {
			return 0, 0, fmt.Errorf("read the clock of machine %d: %w", machine, err)
		}
		if probe == 0 || half < margin {
			offset, margin = sent.Add(half).Sub(theirs), half
		}
	}
	return offset, margin, nil
}

// Close stops listening, and drops the notes that have not left.
func (e *Exchange[N]) Close() error {
	e.stop()
	err := e.server.Close()
	e.workers.Wait()
	e.client.CloseIdleConnections()
	return err
}

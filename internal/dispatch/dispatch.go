// Package dispatch runs a desk on a host for each authority in which the host has a dispatcher.
// The desks are agents like any other: they reach the mesh only through the host's API, with those dispatchers' credentials.
package dispatch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// retryAfter is the pause after a part has failed.
const retryAfter = 5 * time.Second

// Config describes a host's desks.
type Config struct {
	// Dispatchers holds the host's agents that have a grant, by name.
	Dispatchers map[string]*client.Agent
	// Manifest returns the newest. If it gives the host other grants, the caller makes a new Room.
	Manifest func() *manifest.Manifest
	// Dir is a folder for what the desks remember.
	Dir string
	Now func() time.Time
	Log *slog.Logger
}

// Room is one host's desks. It is safe for concurrent use.
type Room struct {
	config Config
	posts  map[string]*post
	// readers is by dispatcher. Gateways report to every one, and a desk needs one copy.
	readers map[string]*reader
	closed  chan struct{}
}

// New reads what the desks remember. It does not call the host.
func New(config Config) *Room {
	r := &Room{config: config, posts: map[string]*post{}, readers: map[string]*reader{}, closed: make(chan struct{})}
	m, local := config.Manifest(), map[manifest.AuthorityID][]string{}
	for _, g := range m.Grants {
		if name := m.Agents[g.Agent].Name; config.Dispatchers[name] != nil {
			local[g.Authority] = append(local[g.Authority], name)
		}
	}
	for id, dispatchers := range local {
		p, first := newPost(config, id, dispatchers), dispatchers[0]
		if r.readers[first] == nil {
			r.readers[first] = &reader{dispatcher: config.Dispatchers[first], grown: make(chan struct{})}
		}
		r.posts[p.authority], r.readers[first].posts = p, append(r.readers[first].posts, p)
	}
	return r
}

// Run carries out orders until ctx ends.
func (r *Room) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer close(r.closed)
	defer running.Wait()
	persist := func(what string, run func(context.Context) error) {
		running.Go(func() {
			for err := run(ctx); ctx.Err() == nil; err = run(ctx) {
				r.config.Log.Warn(what, "error", err)
				pause(ctx, retryAfter)
			}
		})
	}
	for _, p := range r.posts {
		persist("a desk cannot follow the saved steps", p.follow)
		running.Go(func() { p.lead(ctx) })
		running.Go(func() { p.confirm(ctx) })
		running.Go(func() { p.tend(ctx) })
		running.Go(func() { p.keep(ctx) })
	}
	for _, reader := range r.readers {
		persist("a desk gets no reports", reader.run)
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

func (r *Room) post(authority string) (*post, error) {
	if p := r.posts[authority]; p != nil {
		return p, nil
	}
	return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("this host has dispatchers for %q, and none for %.80q", slices.Sorted(maps.Keys(r.posts)), authority))
}

func (r *Room) postOf(dispatcher, authority string) (*post, error) {
	p, err := r.post(authority)
	if err == nil && !slices.Contains(p.dispatchers, dispatcher) {
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the manifest does not let %q give orders in %q", dispatcher, authority))
	}
	return p, err
}

// Order serves that call of DispatchService.
func (r *Room) Order(ctx context.Context, dispatcher string, request *qmeshv1.OrderRequest) (*qmeshv1.OrderResponse, error) {
	p, err := r.postOf(dispatcher, request.GetAuthority())
	if err != nil {
		return nil, err
	}
	return p.order(ctx, dispatcher, request)
}

// Direct serves that call of DispatchService.
func (r *Room) Direct(ctx context.Context, dispatcher string, request *qmeshv1.DirectRequest) (*qmeshv1.DirectResponse, error) {
	p, err := r.postOf(dispatcher, request.GetAuthority())
	if err != nil {
		return nil, err
	}
	return p.direct(ctx, dispatcher, request)
}

// Acknowledge serves that call of DispatchService.
func (r *Room) Acknowledge(dispatcher string, request *qmeshv1.AcknowledgeRequest) (*qmeshv1.AcknowledgeResponse, error) {
	p, err := r.postOf(dispatcher, request.GetAuthority())
	if err != nil {
		return nil, err
	}
	if p.at(func(d *desk.Desk, now time.Time) { err = d.Acknowledge(request.GetFeeders(), now) }); err != nil {
		return nil, connect.NewError(connect.CodeNotFound, err)
	}
	p.Log.Info("failure to open acknowledged", "by", dispatcher, "feeders", request.GetFeeders())
	return &qmeshv1.AcknowledgeResponse{}, nil
}

// Reports serves that call of DispatchService.
func (r *Room) Reports(ctx context.Context, dispatcher string, send func(*qmeshv1.ReportsResponse) error) error {
	reader := r.readers[dispatcher]
	if reader == nil {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("this host does not receive the messages of %q", dispatcher))
	}
	return reader.watch(ctx, r.closed, send)
}

// Shedding serves that call of DispatchService.
func (r *Room) Shedding(request *qmeshv1.SheddingRequest) (*qmeshv1.SheddingResponse, error) {
	names, response := slices.Sorted(maps.Keys(r.posts)), &qmeshv1.SheddingResponse{}
	if request.GetAuthority() != "" {
		names = []string{request.GetAuthority()}
	}
	for _, name := range names {
		p, err := r.post(name)
		if err != nil {
			return nil, err
		}
		response.Authorities = append(response.Authorities, p.view(request.GetAll()))
	}
	return response, nil
}

// Outages serves that call of DispatchService.
func (r *Room) Outages(request *qmeshv1.OutagesRequest) (*qmeshv1.OutagesResponse, error) {
	p, err := r.post(request.GetAuthority())
	if err != nil {
		return nil, err
	}
	all, err := p.outages()
	if err != nil {
		return nil, connect.NewError(connect.CodeDataLoss, errors.Join(errors.New("the record of outages cannot be read"), err))
	}
	return &qmeshv1.OutagesResponse{Outages: slices.DeleteFunc(all, func(o *qmeshv1.Outage) bool {
		return o.GetOn() != nil && o.GetOn().AsTime().Before(request.GetSince().AsTime())
	})}, nil
}

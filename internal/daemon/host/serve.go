package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/hostlog"
	"github.com/quarantine-mesh/qmesh/internal/daemon/store"
	"github.com/quarantine-mesh/qmesh/internal/dispatch"
)

// reopenEvery paces attempts on a port that cannot be served.
const reopenEvery = 2 * time.Second

// port is the API's or the console's.
type port struct {
	setting, address string
	serve            func(context.Context, net.Listener) error
}

// serve starts the API, the console's own port if it has one, and the reports to systemd. It returns the function that stops them.
func (h *incarnation) serve(ctx context.Context, kept *store.Store) (stop func(), err error) {
	kept.OnLoss(func(cause string) {
		h.show("data", cause+": messages that only this host held may be lost. Check the disk; a restart clears this notice")
	})
	h.links.Branched.Watch(func(words string) { h.show("manifests", words) })
	h.links.OnBackup.Watch(func(words string) { h.setTrouble("backup", words) })
	ctx, cancel := context.WithCancel(ctx)
	opened, ended := make(chan error, 1), make(chan struct{})
	var serving sync.WaitGroup
	copyProofs := h.proofCopier()
	serving.Go(func() { copyProofs(ctx) })
	serving.Go(func() { h.serveAll(ctx, kept.Unreachable(), opened) })
	go func() {
		defer close(ended)
		serving.Wait()
	}()
	stop = func() {
		cancel()
		kept.AwaitEnd(ended)
	}
	if _, err := disk.Within(kept.Patience(), func() (any, error) { return nil, <-opened }); err != nil && !disk.Fault(err) {
		stop()
		return nil, err
	}
	go h.notifySystemd(ctx)
	if errors.Is(kept.Err(), syscall.EROFS) {
		go h.awaitRemount(ctx)
	}
	return stop, nil
}

// serveAll reports its first attempt to open the API. That needs the key's file and a socket, and the host does not wait for a disk that fails.
func (h *incarnation) serveAll(ctx context.Context, noData bool, opened chan<- error) {
	server, err := api.New(h, h.Folder, h.identity.Secret, !noData && store.WasDamaged(h.Folder.Data()))
	if err != nil {
		if opened <- err; !disk.Fault(err) {
			return
		}
		h.env.Log.Error("cannot serve the API or the console; trying again", "error", err)
		if h.awaitKeyFile(ctx) {
			h.loop.Post(func() { h.loop.Restart("the key's file can be read again") })
		}
		return
	}
	h.showOn(server)
	agents := port{"api", h.settings.API, server.Serve}
	listener, err := h.open(agents)
	if errors.Is(err, api.ErrBadAddress) {
		opened <- fmt.Errorf("api: cannot listen: %w", err)
		return
	}
	close(opened)
	if !noData {
		go server.WatchDisk(ctx, hostlog.In(h.Folder.Data()).Available)
	}
	var serving sync.WaitGroup
	desks := dispatch.Config{Dir: h.Folder.Path("dispatch"), Now: h.Wall, Log: h.env.Log}
	serving.Go(func() { server.RunDesks(ctx, h.ListenAPI, desks) })
	serving.Go(func() { h.keepServing(ctx, server, agents, listener) })
	if errors.Is(err, syscall.EROFS) {
		serving.Go(func() { h.serveSpare(ctx, server) })
	}
	serving.Go(func() { h.keepServing(ctx, server, port{"console", h.settings.Console, server.ServeConsole}, nil) })
	serving.Wait()
}

// serveSpare serves the API with no file, for a host that has started on a read-only disk.
func (h *incarnation) serveSpare(ctx context.Context, server *api.Server) {
	spare, _, ok := h.Folder.Endpoint(h.settings.API).Spare()
	if !ok {
		return
	}
	listener, err := h.ListenAPI(spare, "", "")
	if err == nil {
		err = server.Serve(ctx, listener)
	}
	if err != nil {
		h.env.Log.Error("cannot serve the API's spare socket", "error", err)
	}
}

func (h *incarnation) awaitKeyFile(ctx context.Context) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(reopenEvery):
		}
		if _, err := h.Folder.KeyNotes(); !disk.Fault(err) {
			return true
		}
	}
}

func (h *incarnation) open(p port) (net.Listener, error) {
	if p.address == "" {
		return nil, nil
	}
	certificate, key := h.settings.TLSFiles(h.Folder)
	return h.ListenAPI(h.Folder.Endpoint(p.address), certificate, key)
}

// keepServing serves a port until ctx ends, beginning with listener if that is not nil.
// While it cannot, the host relays and votes without it, and its status says so.
func (h *incarnation) keepServing(ctx context.Context, server *api.Server, p port, listener net.Listener) {
	for told := ""; p.address != ""; listener = nil {
		var err error
		if listener == nil {
			listener, err = h.open(p)
		}
		if err == nil {
			told = ""
			server.SetTrouble(p.setting, "")
			err = p.serve(ctx, listener)
		}
		if err != nil && err.Error() != told {
			told = err.Error()
			h.env.Log.Error("cannot serve; trying again", "setting", p.setting, "error", err)
			server.SetTrouble(p.setting, fmt.Sprintf("the %s is not being served: %v", p.setting, err))
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(reopenEvery):
		}
	}
}

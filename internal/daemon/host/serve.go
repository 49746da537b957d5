package host

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
)

// serve starts the API, and the console's own port if it has one. It returns the function that stops them.
func (h *incarnation) serve(ctx context.Context) (stop func(), err error) {
	server, err := api.New(h, h.Folder, h.secret)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var serving sync.WaitGroup
	stop = func() {
		cancel()
		serving.Wait()
	}
	certificate, key := h.settings.TLSFiles(h.Folder)
	for _, port := range []struct {
		setting, address string
		serve            func(context.Context, net.Listener) error
	}{{"api", h.settings.API, server.Serve}, {"console", h.settings.Console, server.ServeConsole}} {
		if port.address == "" {
			continue
		}
		listener, err := api.Listen(h.Folder.Endpoint(port.address), certificate, key)
		if err != nil {
			stop()
			return nil, fmt.Errorf("%s: cannot listen: %w", port.setting, err)
		}
		serving.Go(func() {
			if err := port.serve(ctx, listener); err != nil {
				h.loop.Post(func() { h.loop.Halt(fmt.Errorf("%s: %w", port.setting, err)) })
			}
		})
	}
	return stop, nil
}

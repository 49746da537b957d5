// Package centre shows one authority's orders and feeders to a control centre, as a DNP3 outstation.
// It runs apart from the host, with the viewer's credential, so nothing that a master sends can switch or vote.
package centre

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/daemon/settings"
	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/outstation"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const askEvery, staleAfter = time.Second, 5 * time.Second

var errGrown = errors.New("the table has more feeders than there are points")

type file struct {
	Outstation struct {
		API            string `toml:"api"`
		CredentialFile string `toml:"viewer_credential_file"`
		Authority      string `toml:"authority"`
		Listen         string `toml:"listen"`
		Address        uint16 `toml:"address"`
		CertFile       string `toml:"cert_file"`
		KeyFile        string `toml:"key_file"`
		Masters        []struct {
			Address uint16         `toml:"address"`
			From    []netip.Prefix `toml:"from"`
		} `toml:"masters"`
	} `toml:"outstation"`
}

// Display is one outstation.
type Display struct {
	// Listen opens its port.
	Listen func() (net.Listener, error)

	authority, credential string
	conn                  *client.Conn
	config                outstation.Config
}

// Describes reports whether a file is an outstation's, and not a substation's.
func Describes(path string) bool {
	var tables map[string]any
	return settings.Read(path, &tables) == nil && tables["outstation"] != nil
}

// Load reads and checks a file. It connects to nothing.
func Load(path string, log *slog.Logger) (*Display, error) {
	var f file
	if err := settings.Read(path, &f); err != nil {
		return nil, err
	}
	d, err := f.display(path, log)
	if err != nil {
		return nil, fmt.Errorf("%s: outstation: %w", path, err)
	}
	return d, nil
}

func (f *file) display(path string, log *slog.Logger) (*Display, error) {
	given := f.Outstation
	if _, _, err := net.SplitHostPort(given.Listen); err != nil || given.API == "" || given.CredentialFile == "" || given.Authority == "" {
		return nil, errors.New(`it needs api, viewer_credential_file, authority, and listen, such as "192.0.2.1:20000"`)
	}
	credential, err := settings.ReadText(settings.Beside(path, given.CredentialFile))
	if err != nil {
		return nil, err
	}
	d := &Display{
		Listen:    func() (net.Listener, error) { return net.Listen("tcp", given.Listen) },
		authority: given.Authority, credential: strings.TrimSpace(string(credential)),
		config: outstation.Config{Address: given.Address, StaleAfter: staleAfter, Log: log, Points: map[dnp3.Kind]int{dnp3.Binary: firstFeeder, dnp3.Analog: firstFeeder}},
	}
	for _, m := range given.Masters {
		d.config.Masters = append(d.config.Masters, outstation.Master(m))
	}
	if given.CertFile+given.KeyFile != "" {
		certificate, err := tls.LoadX509KeyPair(settings.Beside(path, given.CertFile), settings.Beside(path, given.KeyFile))
		if err != nil {
			return nil, err
		}
		d.Listen = func() (net.Listener, error) {
			return tls.Listen("tcp", given.Listen, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12})
		}
	}
	if _, err := outstation.New(d.config); err != nil {
		return nil, err
	}
	api := endpoint.Parse(given.API)
	if api.Network == "unix" {
		api.Address = settings.Beside(path, api.Address)
	}
	d.conn, err = client.Dial(api.String())
	return d, err
}

// Run returns nil when ctx ends. It outlasts its host. When the table grows it restarts, so that masters read all points again.
func (d *Display) Run(ctx context.Context) error {
	defer d.conn.Close()
	for {
		o, err := outstation.New(d.config)
		if err != nil {
			return err
		}
		listener, err := d.Listen()
		if err != nil {
			return err
		}
		group, running := errgroup.WithContext(ctx)
		group.Go(func() error { return o.Serve(running, listener) })
		group.Go(func() error { return d.follow(running, o) })
		if err := group.Wait(); !errors.Is(err, errGrown) {
			return err
		}
	}
}

func (d *Display) follow(ctx context.Context, o *outstation.Outstation) error {
	for wasUp := true; ; {
		view, status, err := d.ask(ctx)
		if err != nil && wasUp && ctx.Err() == nil {
			d.config.Log.Error("the host does not say what is off", "error", err)
		}
		if size := pointsFor(view); size > d.config.Points[dnp3.Binary] {
			d.config.Points = map[dnp3.Kind]int{dnp3.Binary: size, dnp3.Analog: size}
			return errGrown
		}
		if wasUp = err == nil; wasUp {
			show(o.Set, view, status)
		}
		o.Set(binary(hostUp), oneIf(wasUp))
		_, _ = daemon.SdNotify(false, daemon.SdNotifyWatchdog) // If that fails, systemd starts another.
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(askEvery):
		}
	}
}

func (d *Display) ask(ctx context.Context) (*qmeshv1.SheddingView, *qmeshv1.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, staleAfter)
	defer cancel()
	views, err := client.Service(d.conn, d.credential, qmeshv1connect.NewDispatchServiceClient).Shedding(ctx, connect.NewRequest(&qmeshv1.SheddingRequest{Authority: d.authority, All: true}))
	if err != nil || len(views.Msg.GetAuthorities()) == 0 {
		return nil, nil, errors.Join(fmt.Errorf("there is no view of %q", d.authority), err)
	}
	status, err := client.Service(d.conn, d.credential, qmeshv1connect.NewOperatorServiceClient).Status(ctx, connect.NewRequest(&qmeshv1.StatusRequest{Near: true}))
	if err != nil {
		return nil, nil, err
	}
	return views.Msg.GetAuthorities()[0], status.Msg, nil
}

package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/daemon/console"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
)

func newConsoleCommand() *cobra.Command {
	var listen string
	command := &cobra.Command{
		Use:   "console",
		Short: "Open a running host's web console on a loopback port",
		Long: `Open a running host's web console on a loopback port, until interrupted, and print its address.
For a console that is always there, set "console" in the host's config.toml instead.`,
		Args: cobra.NoArgs,
	}
	host := targetFlags(command)
	command.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "the loopback address to serve on")
	command.RunE = func(command *cobra.Command, _ []string) error {
		conn, token, err := host.connect("")
		if err != nil {
			return err
		}
		defer conn.Close()
		if os.Getenv(credentialVariable) == "" {
			book, err := credential.Open(*host.folder)
			if err != nil {
				return err
			}
			token = book.Viewer()
		}
		listener, err := api.Listen(endpoint.Endpoint{Network: "tcp", Address: listen}, "", "")
		if err != nil {
			return err
		}
		// The proxy adds no credential: other users of this machine can reach its port.
		server := &http.Server{Handler: client.Service(conn, "", newProxy), ReadHeaderTimeout: 10 * time.Second}
		defer context.AfterFunc(command.Context(), func() { _ = server.Close() })()
		if _, err := fmt.Fprintln(command.OutOrStdout(), console.Address(listener.Addr().String(), token)); err != nil {
			return errors.Join(err, listener.Close())
		}
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
	return command
}

func newProxy(host connect.HTTPClient, base string, _ ...connect.ClientOption) http.Handler {
	to, err := url.Parse(base)
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			if err == nil {
				r.SetURL(to)
			}
		},
		Transport: roundTripper{host},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}
}

type roundTripper struct{ connect.HTTPClient }

func (t roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return t.Do(r) }

// Command qmesh-gateway joins a substation's equipment to its qmesh host, as one file describes.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/gateway"
	"github.com/quarantine-mesh/qmesh/internal/logqueue"
	"github.com/quarantine-mesh/qmesh/internal/release"
)

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:           "qmesh-gateway",
		Short:         "Vote by measurements and write verified orders, over Modbus TCP and MQTT",
		Version:       release.Name(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	withFile := func(name, short string, do func(*cobra.Command, *gateway.Gateway) error) *cobra.Command {
		return &cobra.Command{Use: name + " FILE", Short: short, Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
			lines := logqueue.New(cmd.ErrOrStderr())
			defer lines.End()
			g, err := gateway.Load(args[0], slog.New(slog.NewTextHandler(lines, nil)))
			if err != nil {
				return err
			}
			return do(cmd, g)
		}}
	}
	root.AddCommand(
		&cobra.Command{Use: "example", Short: "Print a configuration that explains every key", Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := cmd.OutOrStdout().Write(gateway.Example)
			return err
		}},
		withFile("check", "Check a configuration, without connecting to a host or a device", func(cmd *cobra.Command, g *gateway.Gateway) error {
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "The file is sound.", g.Summary())
			return err
		}),
		withFile("run", "Run the gateway until it is stopped", func(cmd *cobra.Command, g *gateway.Gateway) error { return g.Run(cmd.Context()) }),
	)
	return root
}

func main() {
	signal.Ignore(syscall.SIGPIPE) // The log's reader may go away.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRoot().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "qmesh-gateway:", err)
		os.Exit(1)
	}
}

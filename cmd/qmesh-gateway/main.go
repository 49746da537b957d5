// Command qmesh-gateway joins a substation's equipment to its qmesh host, as one file describes.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/logqueue"
	"github.com/quarantine-mesh/qmesh/internal/daemon/release"
	"github.com/quarantine-mesh/qmesh/internal/dispatch/centre"
	"github.com/quarantine-mesh/qmesh/internal/format/siem"
	"github.com/quarantine-mesh/qmesh/internal/gateway"
)

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:           "qmesh-gateway",
		Short:         "Vote by measurements and switch on verified orders, over DNP3, Modbus TCP and MQTT",
		Version:       release.Name(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	withFile := func(name, short string, do func(*cobra.Command, *gateway.Gateway) error) *cobra.Command {
		return &cobra.Command{Use: name + " FILE", Short: short, Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
			lines := logqueue.New(cmd.ErrOrStderr())
			defer lines.End()
			log := slog.New(siem.Split{Handler: slog.NewTextHandler(lines, nil), Events: slog.NewJSONHandler(lines, nil)})
			logqueue.TakeLibraries(log)
			if centre.Describes(args[0]) {
				return withOutstation(cmd, args[0], log)
			}
			g, err := gateway.Load(args[0], log)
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
			if err := g.Check(); err != nil {
				return err
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "The file is sound.", g.Summary())
			return err
		}),
		newConvertCommand(),
		withFile("run", "Run the gateway until it is stopped", func(cmd *cobra.Command, g *gateway.Gateway) error {
			return g.Serve(cmd.Context(), cmd.Flags().Arg(0))
		}),
	)
	return root
}

func main() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1) // Its work comes in small pieces, so more threads mostly wake each other, on cores that its host needs.
	}
	signal.Ignore(syscall.SIGPIPE) // The log's reader may go away.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRoot().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "qmesh-gateway:", err)
		os.Exit(1)
	}
}

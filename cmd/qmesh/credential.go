package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"syscall"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// hostCredentials is what --all prints.
type hostCredentials struct {
	Host     string            `json:"host"`
	Operator string            `json:"operator"`
	Viewer   string            `json:"viewer"`
	Agents   map[string]string `json:"agents"`
}

func newCredentialCommand() *cobra.Command {
	var viewer, all, replace bool
	command := &cobra.Command{
		Use:   "credential [AGENT]",
		Short: "Print or replace the API credential of one of a host's agents, or without a name, of its operator",
		Long: `Print or replace the API credential of one of a host's agents, or without a name, of its operator.

A credential that is replaced stops working at once, and its connections are closed. Replacing the
operator's replaces the viewer's too. The key file records it, so back that up again afterwards.`,
		Args: cobra.MaximumNArgs(1),
	}
	folder, flags := folderFlag(command), command.Flags()
	flags.BoolVar(&viewer, "viewer", false, "the credential that can only watch: for the console, Prometheus and auditors")
	flags.BoolVar(&all, "all", false, "every credential of the host, as JSON")
	flags.BoolVar(&replace, "replace", false, "end the credential for good, and print its successor")
	command.MarkFlagsMutuallyExclusive("viewer", "all")
	command.RunE = func(command *cobra.Command, args []string) error {
		if (viewer || all) && len(args) == 1 {
			return errors.New("give an agent's name, --viewer or --all, but only one of them")
		}
		held, err := credentialsOf(*folder)
		if err != nil {
			return err
		}
		holder, pick := credential.Operator, func() string { return held.Operator }
		switch {
		case all:
			holder = credential.Everyone
		case viewer:
			holder, pick = credential.Viewer, func() string { return held.Viewer }
		case len(args) == 1:
			holder, pick = credential.Agent(args[0]), func() string { return held.Agents[args[0]] }
		}
		if pick() == "" {
			return fmt.Errorf("the newest manifest has no agent %q on host %q", args[0], held.Host)
		}
		if replace {
			if err := credential.Replace(*folder, holder); err != nil {
				return err
			}
			held, err = credentialsOf(*folder)
			if err != nil {
				return err
			}
			if err := introduce(command.Context(), folder, pick()); err != nil {
				return err
			}
		}
		if all {
			printer := json.NewEncoder(command.OutOrStdout())
			printer.SetIndent("", "  ")
			return printer.Encode(held)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), pick())
		return err
	}
	return command
}

func credentialsOf(folder config.Folder) (hostCredentials, error) {
	chain, err := folder.Chain()
	if err != nil {
		return hostCredentials{}, err
	}
	m := chain.Latest()
	self, secret, err := folder.Identity(m)
	if err != nil {
		return hostCredentials{}, err
	}
	book, err := credential.Load(folder, secret)
	if err != nil {
		return hostCredentials{}, err
	}
	held := hostCredentials{m.Hosts[self].Name, book.Operator(), book.Viewer(), map[string]string{}}
	for id, agent := range m.Agents {
		if agent.Host == self && !agent.Retired {
			held.Agents[agent.Name] = book.Agent(chain, manifest.AgentID(id))
		}
	}
	return held, nil
}

// introduce shows a running host a new credential, which makes it drop the old one. A stopped host does that as it starts.
func introduce(ctx context.Context, folder *config.Folder, token string) error {
	conn, err := (&target{folder: folder}).dial()
	if err == nil {
		defer conn.Close()
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		_, err = client.Service(conn, token, agentService).Describe(ctx, connect.NewRequest(&qmeshv1.DescribeRequest{}))
	}
	if err == nil || errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	}
	return fmt.Errorf("the credential is replaced on disk, but the old one may work until the host restarts: %w", inPlainWords(err))
}

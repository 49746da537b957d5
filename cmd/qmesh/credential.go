package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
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

A credential that is replaced has stopped working when the command ends, and its connections are closed. Replacing the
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
			ctx, cancel := context.WithTimeout(command.Context(), readTimeout)
			defer cancel()
			if err := credential.AwaitHost(ctx, *folder); err != nil {
				return fmt.Errorf("the credential is replaced on disk, but the old one may still work, since %w", err)
			}
			held, err = credentialsOf(*folder)
			if err != nil {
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

// credentialsOf changes nothing in the folder. A next key has the same credentials as the present one.
func credentialsOf(folder config.Folder) (hostCredentials, error) {
	chain, err := folder.Chain()
	if err != nil {
		return hostCredentials{}, err
	}
	m := chain.Latest()
	self, err := folder.Owner(chain)
	if err != nil {
		return hostCredentials{}, err
	}
	if !m.Active(self) {
		return hostCredentials{}, fmt.Errorf("%s, manifest %d: %w", folder.KeyFile(), m.Number, config.ErrNotEnrolled)
	}
	book, err := credential.Open(folder)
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

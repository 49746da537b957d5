package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
)

func newCredentialCommand() *cobra.Command {
	var viewer bool
	command := &cobra.Command{
		Use:   "credential [AGENT]",
		Short: "Print the API credential of one of a host's agents, or without a name, of its operator",
		Args:  cobra.MaximumNArgs(1),
	}
	folder := folderFlag(command)
	command.Flags().BoolVar(&viewer, "viewer", false, "print the credential that can only watch: for the console, Prometheus and auditors")
	command.RunE = func(command *cobra.Command, args []string) error {
		if viewer && len(args) == 1 {
			return errors.New("give an agent's name or --viewer, not both")
		}
		credential, err := credentialOf(*folder, args)
		if err != nil {
			return err
		}
		if viewer {
			credential = api.ViewerCredential(credential)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), credential)
		return err
	}
	return command
}

func credentialOf(folder config.Folder, agent []string) (string, error) {
	chain, err := folder.Chain()
	if err != nil {
		return "", err
	}
	m := chain.Latest()
	self, secret, err := folder.Identity(m)
	if err != nil {
		return "", err
	}
	if len(agent) == 0 {
		return secret.OperatorCredential(), nil
	}
	id, ok := m.AgentByName(agent[0])
	if !ok || m.Agents[id].Retired || m.Agents[id].Host != self {
		return "", fmt.Errorf("manifest %d has no agent %q on host %q", m.Number, agent[0], m.Hosts[self].Name)
	}
	return secret.Credential(agent[0]), nil
}

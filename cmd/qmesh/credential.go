package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newCredentialCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "credential [AGENT]",
		Short: "Print the API credential of one of a host's agents, or without a name, of its operator",
		Args:  cobra.MaximumNArgs(1),
	}
	folder := folderFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		chain, err := folder.Chain()
		if err != nil {
			return err
		}
		m := chain.Latest()
		self, secret, err := folder.Identity(m)
		if err != nil {
			return err
		}
		credential := secret.OperatorCredential()
		if len(args) == 1 {
			id, ok := m.AgentByName(args[0])
			if !ok || m.Agents[id].Retired || m.Agents[id].Host != self {
				return fmt.Errorf("manifest %d has no agent %q on host %q", m.Number, args[0], m.Hosts[self].Name)
			}
			credential = secret.Credential(args[0])
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), credential)
		return err
	}
	return command
}

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

func newKeygenCommand() *cobra.Command {
	var name string
	command := &cobra.Command{
		Use:   "keygen FILE",
		Short: "Make an operator's key in a new file, and print its public half",
		Args:  cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&name, "name", "", "who holds the key; it is printed as NAME=KEY, for \"manifest draft --operator\"")
	command.RunE = func(command *cobra.Command, args []string) error {
		secret := keys.NewSecret()
		if err := secret.Save(args[0]); err != nil {
			return err
		}
		public := keys.Standard.NewSigner(secret.Signing).Public().String()
		if name != "" {
			public = name + "=" + public
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), public)
		return err
	}
	return command
}

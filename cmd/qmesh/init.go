package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
)

func newInitCommand() *cobra.Command {
	var out string
	var trial setup.Trial
	command := &cobra.Command{
		Use:   "init TOPOLOGY --out DIR",
		Short: "Make a trial network on one machine: keys, a signed manifest and a folder for each host",
		Long: `Make a trial network from a topology file (CSV, GraphML or GML).

Host NAME gets the folder DIR/hosts/NAME and the agents NAME.1, NAME.2 and so on.
All agents vote in one authority, "main". Its three best-connected hosts may open
rounds, and the first agent on each of them may propose.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			mesh, _, err := readNetwork(command.ErrOrStderr(), args[0], "")
			if err != nil {
				return err
			}
			body, err := trial.Body(mesh)
			if err != nil {
				return err
			}
			body.Issued = time.Now()
			network, err := setup.Build(keys.Standard, keys.NewSecret().Signing, body)
			if err != nil {
				return err
			}
			if err := network.Write(out); err != nil {
				return err
			}
			m := network.Chain.Latest()
			main := m.Authorities[0]
			_, err = fmt.Fprintf(command.OutOrStdout(), "network %v\n%d hosts, %d links, %d agents\nagent %s may propose to authority %q\nstart each host with: qmesh run --dir %s\n",
				m.NetworkID(), len(m.Hosts), len(m.Links), len(m.Agents), m.Agents[main.Proposers[0]].Name, main.Name, setup.HostFolder(out, m.Hosts[main.Openers[0]].Name))
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&out, "out", "", "the folder to make")
	flags.IntVar(&trial.AgentsPerHost, "agents-per-host", 1, "agents on each host")
	flags.StringVar(&trial.IP, "ip", "127.0.0.1", "the address that all hosts listen on")
	flags.IntVar(&trial.FirstPort, "first-port", 7400, "the first host's port; the others follow")
	flags.DurationVar(&trial.Period, "period", 2*time.Second, "the length of a slot")
	flags.DurationVar(&trial.Deadline, "deadline", 0, "how long a round may take (default: the period)")
	cobra.CheckErr(command.MarkFlagRequired("out"))
	return command
}

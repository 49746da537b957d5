package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

func newInitCommand() *cobra.Command {
	var out string
	var run bool
	var trial setup.Trial
	command := &cobra.Command{
		Use:   "init {TOPOLOGY --out DIR | --run}",
		Short: "Make a trial network on one machine: keys, a signed manifest and a folder for each host",
		Long: `Make a trial network from a topology file (CSV, GraphML or GML).

Host NAME gets the folder DIR/hosts/NAME and the agents NAME.1, NAME.2 and so on.
All agents vote in one authority, "main". Its three best-connected hosts may open
rounds, and the first agent on each of them may propose.

With --run it also runs the hosts until Ctrl-C, and has every agent but one vote for each motion's
first option. It then needs no file, and makes five hosts in ` + ownFolder + `. A network that is there already goes on as it is.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&out, "out", "", "the folder to make")
	flags.BoolVar(&run, "run", false, "run the network too, with voters that answer")
	flags.IntVar(&trial.AgentsPerHost, "agents-per-host", 1, "agents on each host")
	flags.StringVar(&trial.IP, "ip", "127.0.0.1", "the address that all hosts listen on")
	flags.IntVar(&trial.FirstPort, "first-port", 7400, "the first host's port; the others follow")
	flags.DurationVar(&trial.Period, "period", 2*time.Second, "the length of a slot; 1s with --run")
	flags.DurationVar(&trial.Deadline, "deadline", 0, "how long a round may take (default: the period)")
	makeNetwork := func(args []string) (_ *manifest.Manifest, err error) {
		var mesh *topology.Topology
		if len(args) == 0 {
			mesh, err = topology.Parse("trial.csv", strings.NewReader(ownTopology))
		} else {
			mesh, _, err = readNetwork(command.ErrOrStderr(), args[0], "")
		}
		if err != nil {
			return nil, err
		}
		if run && !flags.Changed("first-port") {
			trial.FirstPort = freePorts(trial.IP, trial.FirstPort, len(mesh.Names))
		}
		if run && !flags.Changed("period") { // A host votes within two slots of its start.
			trial.Period, trial.Deadline = time.Second, cmp.Or(trial.Deadline, trial.Period)
		}
		return writeTrial(trial, mesh, out)
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		if run {
			out = cmp.Or(out, ownFolder)
			if _, err := os.Stat(config.Folder(out).ManifestFile(1)); err == nil {
				command.PrintErrf("Going on with the network in %s, as it was made.\n", out)
			} else if _, err := makeNetwork(args); err != nil {
				return err
			}
			return runTrial(command.Context(), out, command.OutOrStdout(), command.ErrOrStderr())
		}
		if len(args) == 0 || out == "" {
			return errors.New("give a topology file and --out, or else --run")
		}
		m, err := makeNetwork(args)
		if err != nil {
			return err
		}
		main := m.Authorities[0]
		_, err = fmt.Fprintf(command.OutOrStdout(), "network %v\n%d hosts, %d links, %d agents\nagent %s may propose to authority %q\nstart each host with: qmesh run --dir %s\n",
			m.NetworkID(), len(m.Hosts), len(m.Links), len(m.Agents), m.Agents[main.Proposers[0]].Name, main.Name, setup.HostFolder(out, m.Hosts[main.Openers[0]].Name))
		return err
	}
	return command
}

func writeTrial(trial setup.Trial, mesh *topology.Topology, dir string) (*manifest.Manifest, error) {
	body, err := trial.Body(mesh)
	if err != nil {
		return nil, err
	}
	body.Issued = time.Now()
	network, err := setup.Build(keys.Standard, keys.NewSecret().Signing, body)
	if err != nil {
		return nil, err
	}
	return network.Chain.Latest(), network.Write(dir)
}

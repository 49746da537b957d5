package main

import (
	"fmt"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/blackbox/site"
)

func enrolCommand() *cobra.Command {
	c := &cobra.Command{Use: "enrol SITE --machines A,B,...", Short: "Make a network for several machines; copy the folder SITE to each", Args: cobra.ExactArgs(1)}
	var spec site.Spec
	flags := c.Flags()
	bin := flags.String("bin", "bin", "the folder with qmesh")
	flags.StringSliceVar(&spec.Machines, "machines", nil, "the names or addresses of the hosts' machines")
	flags.IntVar(&spec.HostsPerMachine, "hosts", 20, "hosts on each machine")
	flags.IntVar(&spec.Authorities, "authorities", 6, "how many authorities")
	flags.IntVar(&spec.SeatsPerMachine, "seats", 4, "hosts of each machine in each electorate")
	flags.StringSliceVar(&spec.Attacks, "attacks", []string{"equivocate-ballot", "tamper-relay", "fork-log", "false-proof", "forge-vote", "drop-relay"}, "an intruder for each")
	flags.DurationVar(&spec.AttackEvery, "attack-every", 10*time.Second, "intruder n attacks n times this long after it starts")
	flags.IntVar(&spec.FirstPort, "first-port", 11400, "a machine uses three ports for each of its hosts, from this one")
	flags.StringVar(&spec.Bind, "bind", "", "the address that hosts listen on, if not their machine's own")
	flags.DurationVar(&spec.Span, "wide", 0, "make the wide check, whose operator changes manifests and prunes for this long; the site then serves one run")
	flags.StringVar(&spec.Rogue, "rogue", "squat", "with --wide: the attack of the intruder in an authority's host")
	flags.BoolVar(&spec.Archivers, "archivers", false, "with --wide: name two archivers, so that the mesh prunes itself")
	flags.StringVar(&spec.LogLevel, "log-level", "", "how much the hosts log")
	flags.Uint64Var(&spec.Seed, "seed", 1, "draws the links")
	c.RunE = func(c *cobra.Command, args []string) error {
		s, err := site.Enrol(spec, *bin, args[0])
		if err != nil {
			return err
		}
		for _, host := range s.Archivers {
			fmt.Fprintf(c.OutOrStdout(), "%s on machine %d is an archiver\n", s.Hosts[host].Name, s.Hosts[host].Machine)
		}
		for _, h := range s.Hosts {
			if !h.Honest() {
				fmt.Fprintf(c.OutOrStdout(), "%s on machine %d does %s after %v\n", h.Name, h.Machine, h.Attack, h.After)
			}
		}
		return nil
	}
	return c
}

func hostsCommand() *cobra.Command {
	c := &cobra.Command{Use: "hosts SITE --machine N", Short: "Run one machine's hosts until interrupted, and print their process ids", Args: cobra.ExactArgs(1)}
	var paths site.Paths
	flags := c.Flags()
	machine := flags.Int("machine", 0, "this machine's place in the list, from 0")
	disk := flags.String("disk", string(site.Intact), "empty (as at the first start), intact, backup (intact, and keep a copy) or old (that copy)")
	flags.StringVar(&paths.Bin, "bin", "bin", "the folder with qmesh and qmesh-lab")
	flags.StringVar(&paths.Data, "data", "data", "the folder for the hosts' disks")
	flags.StringVar(&paths.Logs, "logs", "logs", "the folder for the hosts' logs")
	c.RunE = func(c *cobra.Command, args []string) error {
		paths.Site = args[0]
		s, err := site.Load(paths.Site)
		if err != nil {
			return err
		}
		var hosts []*site.Host
		for i := range s.Hosts {
			if h := &s.Hosts[i]; h.Machine == *machine {
				hosts = append(hosts, h)
				if err := paths.Prepare(h, site.Disk(*disk)); err != nil {
					return err
				}
			}
		}
		if len(hosts) == 0 {
			return fmt.Errorf("the machines are 0 to %d", s.Machines-1)
		}
		syscall.Sync() // A loss of power must not take the copies that were just made.
		for _, h := range hosts {
			process, err := paths.Start(h)
			if err != nil {
				return err
			}
			fmt.Fprintln(c.OutOrStdout(), process.Process.Pid)
			go func() { fmt.Fprintln(c.ErrOrStderr(), h.Name, "ended:", process.Wait()) }()
		}
		<-c.Context().Done()
		return nil
	}
	return c
}

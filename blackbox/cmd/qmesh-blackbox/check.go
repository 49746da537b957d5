package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/blackbox/judge"
	"github.com/quarantine-mesh/qmesh/blackbox/local"
	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
)

const defaultExamples = 5

func localCommand() *cobra.Command {
	c := &cobra.Command{Use: "local OUT", Short: "Run the whole check on this machine, in a new folder", Args: cobra.ExactArgs(1)}
	plan, flags := local.Long, c.Flags()
	bin := flags.String("bin", "bin", "the folder with qmesh and qmesh-lab")
	flags.IntVar(&plan.Spec.HostsPerMachine, "hosts", plan.Spec.HostsPerMachine, "hosts in each of the 8 groups that stand in for machines")
	flags.IntVar(&plan.Spec.Authorities, "authorities", plan.Spec.Authorities, "how many authorities")
	flags.IntVar(&plan.Spec.SeatsPerMachine, "seats", plan.Spec.SeatsPerMachine, "hosts of each group in each electorate")
	flags.StringSliceVar(&plan.Spec.Attacks, "attacks", plan.Spec.Attacks, "an intruder for each")
	flags.IntVar(&plan.Rate, "rate", plan.Rate, "messages a second from each host")
	flags.Uint64Var(&plan.Spec.Seed, "seed", plan.Spec.Seed, "draws the links, the electorates and the agents' choices")
	c.RunE = func(c *cobra.Command, args []string) error {
		return runPlan(c, plan, *bin, args[0])
	}
	return c
}

func drawnCommand() *cobra.Command {
	c := &cobra.Command{Use: "drawn OUT", Short: "Run the wide check on this machine, with intruders and overlapping faults drawn from a seed", Args: cobra.ExactArgs(1)}
	flags := c.Flags()
	bin := flags.String("bin", "bin", "the folder with qmesh and qmesh-lab")
	seed := flags.Uint64("seed", 1, "draws the links, intruders, manifests and faults; even seeds name archivers")
	attacks := flags.StringSlice("attacks", nil, "an intruder for each, in place of those drawn")
	rogue := flags.String("rogue", "", "the attack of the intruder in an authority's host, in place of the one drawn")
	logLevel := flags.String("log-level", "", "how much the hosts log")
	c.RunE = func(c *cobra.Command, args []string) error {
		plan := local.Draw(*seed)
		if flags.Changed("attacks") {
			plan.Spec.Attacks = *attacks
		}
		plan.Spec.Rogue, plan.Spec.LogLevel = cmp.Or(*rogue, plan.Spec.Rogue), *logLevel
		fmt.Fprintf(c.OutOrStdout(), "seed %d: intruders do %v, and the one in an authority %s\n", *seed, plan.Spec.Attacks, plan.Spec.Rogue)
		return runPlan(c, plan, *bin, args[0])
	}
	return c
}

func runPlan(c *cobra.Command, plan local.Plan, bin, dir string) error {
	if plan.Rate < 1 {
		return errRate
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	plan.Patience = patience(c)
	report, err := local.Run(c.Context(), plan, bin, dir)
	return cmp.Or(err, conclude(c, report, defaultExamples, filepath.Join(dir, local.Logs)))
}

func checkCommand() *cobra.Command {
	c := &cobra.Command{
		Use:   "check SITE RECORD FAULTS",
		Short: "Check a record against each promise",
		Long: `Check a record against each promise.

FAULTS has a line for each fault: a word for its kind, the machines' places with commas, and the Unix
times before it was made and after it was undone. For "partition" and "one-way", list the smaller side.
Use "clock" only for setting the clocks of running hosts, and a word that ends in "-disk"
only for a start from an old or empty disk. Faults may overlap.`,
		Args: cobra.ExactArgs(3),
	}
	examples := c.Flags().Uint16("examples", defaultExamples, "how many breaches of each promise to print, and how many to trace")
	logs := c.Flags().String("logs", "logs", "a folder with the logs of all machines' hosts, to quote from")
	c.RunE = func(c *cobra.Command, args []string) error {
		s, err := site.Load(args[0])
		if err != nil {
			return err
		}
		rec, err := record.Load(args[1])
		if err != nil {
			return err
		}
		text, err := os.ReadFile(args[2])
		if err != nil {
			return err
		}
		faults, err := record.ParseFaults(string(text))
		if err != nil {
			return fmt.Errorf("%s: %w", args[2], err)
		}
		for _, fault := range faults {
			if slices.Min(fault.Machines) < 0 || slices.Max(fault.Machines) >= s.Machines {
				return fmt.Errorf("%s: %q: the machines are 0 to %d", args[2], fault, s.Machines-1)
			}
		}
		return conclude(c, judge.Check(s, rec, faults), int(*examples), *logs)
	}
	return c
}

func patience(c *cobra.Command) time.Duration {
	if untimed, _ := c.Flags().GetBool("untimed"); untimed { // The root declares it.
		return local.Untimed
	}
	return 0
}

func conclude(c *cobra.Command, report judge.Report, examples int, logs string) error {
	if patience(c) > 0 {
		report = report.Untimed()
	}
	report.Print(c.OutOrStdout(), examples)
	report.Trace(c.OutOrStdout(), examples, os.DirFS(logs))
	if !report.Kept() {
		return errBroken
	}
	return nil
}

package main

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
)

func newIntruderCommand() *cobra.Command {
	var (
		attack         intruder.Attack
		kinds, with    []string
		after, lasting time.Duration
	)
	cmd := &cobra.Command{
		Use:   "intruder FOLDER --do ATTACK",
		Short: "Run one compromised host from a host's folder, among plain hosts",
		Long: `Run in place of "qmesh run", with the folder's real keys, and attack the mesh.
The attacks are those of a scenario's events. For two-faced, run two copies of the folder.
Most attacks end in a proof, which quarantines the host's key for good.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			log := slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), nil))
			attacker := intruder.New(func(act intruder.Act) { log.Warn("committed a provable offence", "do", act.Do) })
			startAll := func(i *intruder.Intruder) error {
				for _, attack.Do = range kinds {
					if err := i.Start(attack); err != nil {
						return err
					}
				}
				return nil
			}
			// A trial on an intruder with no host refuses an unknown attack now, and not when it is due.
			if err := startAll(intruder.New(nil)); err != nil {
				return err
			}
			options := host.Options{Folder: config.Folder(args[0])}
			var err error
			attack.Colluders, err = colluders(options.Folder, with)
			if err != nil {
				return err
			}
			options.Build = attacker.Build
			defer time.AfterFunc(after, func() {
				log.Warn("attacking", "do", kinds)
				_ = startAll(attacker) // The trial has passed.
				if lasting > 0 {
					time.Sleep(lasting)
					for _, kind := range kinds {
						attacker.Stop(kind)
					}
				}
			}).Stop()
			return host.Run(cmd.Context(), options)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&kinds, "do", nil, "the `attacks`, with commas")
	flags.StringSliceVar(&with, "with", nil, "the other compromised `hosts`, with commas")
	flags.DurationVar(&after, "after", 5*time.Second, "how long to behave honestly first")
	flags.DurationVar(&lasting, "for", 0, "how long to attack (default: until stopped)")
	flags.Float64Var(&attack.Share, "share", 1, "the part of its packets or blocks that an attack touches")
	flags.StringVar(&attack.Only, "only", "", "the one `kind` that drop-relay or delay-relay touches: votes, replies, proofs or messages; or motions, for stall-round")
	flags.DurationVar(&attack.By, "by", time.Second, "how long delay-relay holds a packet")
	cobra.CheckErr(cmd.MarkFlagRequired("do"))
	return cmd
}

// colluders returns the numbers of the named hosts, and of the folder's own.
func colluders(folder config.Folder, names []string) ([]int, error) {
	chain, err := folder.Chain()
	if err != nil {
		return nil, err
	}
	self, err := folder.Owner(chain)
	if err != nil {
		return nil, err
	}
	numbers := []int{int(self)}
	for _, name := range names {
		number := slices.IndexFunc(chain.Latest().Hosts, func(h manifest.Host) bool { return h.Name == name })
		if number < 0 {
			return nil, fmt.Errorf("--with: the manifest has no host %q", name)
		}
		numbers = append(numbers, number)
	}
	return numbers, nil
}

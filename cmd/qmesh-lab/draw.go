package main

import (
	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/draw"
)

func newDrawCommand() *cobra.Command {
	var (
		seed      int64
		size, out string
	)
	cmd := &cobra.Command{
		Use:   "draw --seed N --size small|full --out DIR",
		Short: "Write a random scenario and its topology",
		Long: `Write DIR/scenario.toml and DIR/topology.csv: a random mesh and load, with several overlapping
faults and attacks. The mesh must keep every promise in it. A seed and a size always give the same files.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := draw.Write(out, seed, size)
			if err != nil {
				return err
			}
			var actions []any
			for _, e := range s.Events {
				actions = append(actions, e.Do)
			}
			cmd.Printf("Wrote %s: %d hosts, %d authorities, events %v\n", s.Path, len(s.Mesh.Topology.Names), s.Voting.Authorities, actions)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.Int64Var(&seed, "seed", 1, "the `number` that fixes all that is drawn")
	flags.StringVar(&size, "size", "small", "small: 20 to 48 hosts, for one machine; full: 700 to 1,000")
	flags.StringVar(&out, "out", "", "the `folder` for the two files")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

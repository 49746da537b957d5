package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/centre"
	"github.com/quarantine-mesh/qmesh/internal/gateway"
	"github.com/quarantine-mesh/qmesh/internal/gateway/convert"
)

func newConvertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "convert FILE",
		Short: "Print a configuration of an earlier release as this one runs it, and name the keys that it lacks",
		Args:  cobra.ExactArgs(1),
	}
	inPlace := command.Flags().Bool("in-place", false, "replace the file, and keep it as FILE"+convert.OriginalSuffix+" for the way back")
	command.RunE = func(cmd *cobra.Command, args []string) error {
		if centre.Describes(args[0]) {
			return convertOutstation(cmd, args[0], *inPlace)
		}
		file, err := gateway.Read(args[0])
		if err != nil {
			return err
		}
		var r convert.Result
		if *inPlace {
			r, err = convert.InPlace(file)
		} else if r, err = convert.File(file); err == nil {
			_, err = cmd.OutOrStdout().Write(r.Text)
		}
		switch {
		case err != nil:
			return err
		case r.Unshed != nil:
			return fmt.Errorf("%s: this release would hold back a shed, so settle these before you upgrade:\n%w", file.Path, r.Unshed)
		case len(r.Needs) > 0:
			_, err = fmt.Fprintf(cmd.ErrOrStderr(), "%s: this release will shed, but hold back closes and page. Once it runs, add these:\n%s\n", file.Path, strings.Join(r.Needs, "\n"))
		}
		return err
	}
	return command
}

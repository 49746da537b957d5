package main

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/centre"
)

// withOutstation runs or checks the file of a control centre's outstation.
func withOutstation(cmd *cobra.Command, path string, log *slog.Logger) error {
	display, err := centre.Load(path, log)
	if err != nil {
		return err
	}
	if cmd.Name() == "run" {
		return display.Run(cmd.Context())
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), "The file is sound. It describes an outstation.")
	return err
}

// convertOutstation only checks such a file, since its form has never changed.
func convertOutstation(cmd *cobra.Command, path string, inPlace bool) error {
	if _, err := centre.Load(path, slog.New(slog.DiscardHandler)); err != nil || inPlace {
		return err
	}
	text, err := os.ReadFile(path)
	if err == nil {
		_, err = cmd.OutOrStdout().Write(text)
	}
	return err
}

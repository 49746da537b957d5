package main

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/operator/sizing"
)

func newMeasureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "measure [--dir FOLDER] > FILE",
		Short: "Time this machine's CPU and disk for a few seconds, for `qmesh plan --machine FILE`",
		Long: `Time one core, and the disk that holds the folder, and print the result as JSON.
It writes up to 32 MiB there, and removes them. Stop other work first.`,
		Args: cobra.NoArgs,
	}
	folder := folderFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		machine, err := sizing.Measure(string(*folder), time.Second)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "a core has %.2f of a server core's speed; the disk syncs in %.1f ms and writes %.0f MB/s\n",
			machine.Speed(), machine.SlowSync/1e3, machine.WriteBytesS/1e6)
		return json.NewEncoder(command.OutOrStdout()).Encode(machine)
	}
	return command
}

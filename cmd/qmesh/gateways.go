package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/operator/feeders"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/settings"
)

func newGatewaysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gateways",
		Short: "Make each gateway's file from the signed feeder table",
		Long: `Write gateways/HOST/AGENT.toml in the operator's folder, for each gateway of the newest signed manifest.
The folder's gateway.toml holds what all gateways share, such as their questions, and gateway-AGENT.toml what one has besides. Both are optional.`,
		Args: cobra.NoArgs,
	}
	folder := folderFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		chain, err := officeChain(*folder)
		if err != nil {
			return err
		}
		if chain == nil || len(chain.Latest().Feeders) == 0 {
			return errors.New("no signed manifest has a feeder table: put feeders.csv in the operator's folder, and draft and sign one")
		}
		gateways := feeders.Gateways(&chain.Latest().Body)
		for _, agent := range gateways {
			if err := writeGatewayFile(*folder, chain.Latest(), agent); err != nil {
				return fmt.Errorf("gateway %q: %w", chain.Latest().Agents[agent].Name, err)
			}
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "wrote %d files in %s, from manifest %d\n", len(gateways), folder.Path("gateways"), chain.Latest().Number)
		return err
	}
	return command
}

func writeGatewayFile(office config.Folder, m *manifest.Manifest, agent manifest.AgentID) error {
	name, host := setup.FileName(m.Agents[agent].Name), setup.FileName(m.Hosts[m.Agents[agent].Host].Name)
	own := make([]step.Keys, 2)
	for i, file := range []string{"gateway.toml", "gateway-" + name + ".toml"} {
		if err := settings.Read(office.Path(file), &own[i]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	text, err := feeders.GatewayFile(&m.Body, m.NetworkID().String(), agent, own...)
	if err != nil {
		return err
	}
	dir := office.Path(filepath.Join("gateways", host))
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, name+".toml"), text, 0o600)
}

// sheetFlags returns a function that gives the sheets for a draft. One that was not named need not exist.
func sheetFlags(command *cobra.Command, office *config.Folder) func() feeders.Sheets {
	path := func(flag, help string) func() string {
		name := command.Flags().String(flag, flag+".csv", help+", as CSV; relative to --dir; without the file, the last manifest's stay")
		return func() string {
			if _, err := os.Stat(office.Path(*name)); errors.Is(err, fs.ErrNotExist) && !command.Flags().Changed(flag) {
				return ""
			}
			return office.Path(*name)
		}
	}
	table, grants := path("feeders", "the breakers and their loads"), path("dispatchers", "who may order feeders off")
	return func() feeders.Sheets { return feeders.Sheets{Feeders: table(), Dispatchers: grants()} }
}

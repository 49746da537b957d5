package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/settings"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/operator/feeders"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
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
		if err := checkOwnFiles(*folder, chain.Latest(), gateways); err != nil {
			return err
		}
		if err := writeGatewayFiles(*folder, chain.Latest(), gateways, command.ErrOrStderr()); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "wrote %d files in %s, from manifest %d\n", len(gateways), folder.Path("gateways"), chain.Latest().Number)
		return err
	}
	return command
}

func ownFile(agent string) string { return "gateway-" + setup.FileName(agent) + ".toml" }

// checkOwnFiles refuses a file that is named much like a gateway's, and that none would read. It may be what keeps a pilot from switching.
func checkOwnFiles(office config.Folder, m *manifest.Manifest, gateways []manifest.AgentID) error {
	known, bare := []string{"gateway.toml"}, map[string]bool{}
	for id, agent := range m.Agents {
		if slices.Contains(gateways, manifest.AgentID(id)) || agent.Retired || !m.Active(agent.Host) {
			known, bare[strings.ToLower(setup.FileName(agent.Name))+".toml"] = append(known, ownFile(agent.Name)), true
		}
	}
	entries, err := os.ReadDir(office.Path("."))
	var read []string
	for _, entry := range entries { // They are sorted, so a file comes before its backups.
		name, lower := entry.Name(), strings.ToLower(entry.Name())
		isBackup := slices.ContainsFunc(read, func(file string) bool { return strings.HasPrefix(name, file) }) && !slices.Contains([]string{".txt", ".toml"}, filepath.Ext(lower))
		looksOwn := strings.HasPrefix(lower, "gateway-") || strings.HasPrefix(lower, "gateway") && strings.Contains(lower, ".toml") || bare[lower]
		if slices.Contains(known, name) {
			read = append(read, name)
		} else if looksOwn && !isBackup && !entry.IsDir() {
			return fmt.Errorf("no gateway would read %s: name it gateway.toml or gateway-AGENT.toml, with the agent spelt as in the inventory, or move it away", office.Path(name))
		}
	}
	return err
}

func writeGatewayFiles(office config.Folder, m *manifest.Manifest, gateways []manifest.AgentID, warnings io.Writer) error {
	own := map[manifest.AgentID][]step.Keys{}
	for _, agent := range gateways {
		own[agent] = make([]step.Keys, 2)
		for i, file := range []string{"gateway.toml", ownFile(m.Agents[agent].Name)} {
			if err := settings.Read(office.Path(file), &own[agent][i]); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("gateway %q: %w", m.Agents[agent].Name, err)
			}
		}
	}
	feeders.RelyOnVoters(&m.Body, own)
	var gaps feeders.Unguarded
	for _, agent := range gateways {
		text, err := feeders.GatewayFile(&m.Body, m.NetworkID().String(), agent, own[agent]...)
		if err == nil {
			err = errors.Join(gaps.Add(text), writeGatewayFile(office, m, agent, text))
		}
		if err != nil {
			return fmt.Errorf("gateway %q: %w", m.Agents[agent].Name, err)
		}
	}
	_, err := io.WriteString(warnings, gaps.Warnings())
	return err
}

func writeGatewayFile(office config.Folder, m *manifest.Manifest, agent manifest.AgentID, text []byte) error {
	name, host := setup.FileName(m.Agents[agent].Name), setup.FileName(m.Hosts[m.Agents[agent].Host].Name)
	dir := office.Path(filepath.Join("gateways", host))
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, name+".toml"), text, 0o600)
}

// sheetFlags returns a function that gives the sheets for a draft. One that was not named need not exist.
func sheetFlags(command *cobra.Command, office *config.Folder) func() (feeders.Sheets, error) {
	path := func(flag, help string) func() (string, error) {
		name := command.Flags().String(flag, flag+".csv", help+", as CSV; relative to --dir; without the file, the last manifest's stay")
		return func() (string, error) {
			if _, err := os.Stat(office.Path(*name)); errors.Is(err, fs.ErrNotExist) && !command.Flags().Changed(flag) {
				return "", checkMisnamed(*office, flag)
			}
			return office.Path(*name), nil
		}
	}
	table, grants := path("feeders", "the breakers and their loads"), path("dispatchers", "who may order feeders off")
	return func() (sheets feeders.Sheets, err error) {
		if sheets.Feeders, err = table(); err == nil {
			sheets.Dispatchers, err = grants()
		}
		return sheets, err
	}
}

// checkMisnamed refuses a file that has nearly the name of a sheet which is missing.
func checkMisnamed(office config.Folder, sheet string) error {
	entries, err := os.ReadDir(office.Path("."))
	for _, entry := range entries {
		rest, alike := strings.CutPrefix(strings.ToLower(entry.Name()), strings.TrimSuffix(sheet, "s"))
		if alike && slices.Contains([]string{".csv", ".csv.csv", ".csv.txt"}, strings.TrimPrefix(rest, "s")) {
			return fmt.Errorf("%s would not be read: name it %s.csv, or give it with --%[2]s", office.Path(entry.Name()), sheet)
		}
	}
	return err
}

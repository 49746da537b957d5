package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/enrol"
)

func newEnrolCommand() *cobra.Command {
	var addresses []string
	var out string
	var seats int
	var rotate bool
	command := &cobra.Command{
		Use:   "enrol NAME --address HOST:PORT --out FILE",
		Short: "Make this host's key, and a file with its public half for the operator",
		Long: `Make this host's key, unless it has one, and write an enrolment for the operator.
The private key never leaves the host's folder. Run it again to change the address or the seats.
While a next key waits for its manifest, that is the key which is enrolled.`,
		Args: cobra.ExactArgs(1),
	}
	folder := folderFlag(command)
	command.Flags().StringSliceVar(&addresses, "address", nil, "where neighbours reach this host; give it again for each other way")
	command.Flags().StringVar(&out, "out", "", "the file to write; its name ends in "+enrol.Extension)
	command.Flags().IntVar(&seats, "seats", 32, "the most agents that this host may have in one electorate")
	command.Flags().BoolVar(&rotate, "rotate", false, "enrol a next key, which the host takes up when a manifest names it")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("address"), command.MarkFlagRequired("out")))
	command.RunE = func(command *cobra.Command, args []string) error {
		for i := range addresses {
			addresses[i] = strings.TrimSpace(addresses[i])
		}
		address := strings.Join(addresses, ",")
		secret, present, err := secretToEnrol(*folder, args[0], rotate)
		if err != nil {
			return err
		}
		host, request, err := enrol.Request(args[0], address, keys.Standard.NewSigner(secret.Signing), present, seats)
		if err != nil {
			return err
		}
		if err := disk.Replace(out, request, 0o644); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "host %q has key %v\n", host.Name, host.Key)
		return err
	}
	return command
}

// secretToEnrol returns the folder's key, or its next key and the present one. It makes the key first if there is none.
func secretToEnrol(folder config.Folder, name string, rotate bool) (secret keys.Secret, present keys.Signer, err error) {
	path, fresh := folder.KeyFile(), keys.NewSecret()
	fresh.Host = name
	// Enrolling the present key during a rotation would call the rotation off without a word.
	if _, err := os.Stat(folder.NextKeyFile()); rotate || err == nil {
		held, err := keys.LoadSecret(path)
		if err != nil {
			return secret, nil, err
		}
		path, fresh.Credentials, present = folder.NextKeyFile(), held.Credentials, keys.Standard.NewSigner(held.Signing)
	}
	if present == nil && folder.KeyWasSwapped() {
		return secret, nil, fmt.Errorf("a host has run in %s, and no manifest there names its key, which may keep an earlier one's credentials: enrol in a new, empty folder", folder)
	}
	if err := os.MkdirAll(string(folder), 0o750); err != nil {
		return secret, nil, err
	}
	saved := config.SaveKey(path, fresh)
	if saved == nil && path == folder.KeyFile() {
		saved = folder.MarkUnstarted()
	}
	for _, err := range []error{saved, disk.WriteNew(folder.ConfigFile(), config.Example, 0o640)} {
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return secret, nil, err
		}
	}
	if err := folder.GiveToOwner(path, folder.ConfigFile()); err != nil {
		return secret, nil, err
	}
	secret, err = keys.LoadSecret(path)
	return secret, present, err
}

package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/passphrase"
	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
)

func newKeygenCommand() *cobra.Command {
	var name string
	var protect bool
	command := &cobra.Command{
		Use:   "keygen FILE",
		Short: "Make an operator's key in a new file, and print its public half",
		Args:  cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&name, "name", "", "who holds the key; it is printed as NAME=KEY, for \"manifest draft --operator\"")
	command.Flags().BoolVar(&protect, "passphrase", hasTerminal(), "ask for a passphrase, and encrypt the key with it; at a terminal only --passphrase=false leaves that out")
	source := passphraseFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		secret := keys.NewSecret()
		save := func(path string) error { return config.SaveKey(path, secret) }
		if protect || *source != "" {
			save = func(path string) error { return source.save(secret, path) }
		}
		if err := save(args[0]); err != nil {
			return err
		}
		public := keys.Standard.NewSigner(secret.Signing).Public().String()
		if name != "" {
			public = name + "=" + public
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), public)
		return err
	}
	return command
}

func hasTerminal() bool { return term.IsTerminal(int(os.Stdin.Fd())) }

// maxPassphraseFile keeps a wrong file from being read whole.
const maxPassphraseFile = 1 << 20

// passphraseSource is the file whose first line is the passphrase. If it is empty, the terminal is asked.
type passphraseSource string

func passphraseFlag(command *cobra.Command) *passphraseSource {
	return (*passphraseSource)(command.Flags().String("passphrase-file", "", "a file whose first line is the key's passphrase"))
}

func (s passphraseSource) read(prompt string) (string, error) {
	if s == "" {
		if !hasTerminal() {
			return "", errors.New("there is no terminal to ask for the passphrase: give --passphrase-file")
		}
		fmt.Fprint(os.Stderr, prompt)
		typed, err := term.ReadPassword(int(os.Stdin.Fd()))
		fmt.Fprintln(os.Stderr)
		return string(typed), err
	}
	file, err := os.Open(string(s))
	if err != nil {
		return "", err
	}
	defer func() { _ = file.Close() }() // It was only read.
	text, err := sheet.Text(file, maxPassphraseFile)
	line, _, _ := strings.Cut(text, "\n")
	return line, err
}

func (s passphraseSource) load(path string) (keys.Secret, error) {
	return passphrase.Load(path, func() (string, error) { return s.read("Passphrase: ") })
}

func (s passphraseSource) save(secret keys.Secret, path string) error {
	first, err := s.read("New passphrase: ")
	second := first
	if err == nil && s == "" {
		second, err = s.read("The same again: ")
	}
	if err != nil {
		return err
	}
	if first != second {
		return errors.New("the two passphrases differ")
	}
	return passphrase.Save(secret, path, first)
}

package main

import (
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/enrol"
)

// signerFlags say where an operator's signature comes from.
type signerFlags struct {
	keyFile, hashTo, signature string
	agent                      bool
	passphrase                 *passphraseSource
}

func addSignerFlags(command *cobra.Command) *signerFlags {
	s, flags := &signerFlags{passphrase: passphraseFlag(command)}, command.Flags()
	flags.StringVar(&s.keyFile, "key", "", "the operator's key file; with --ssh-agent, --hash-to or --signature, the file of its public half")
	flags.BoolVar(&s.agent, "ssh-agent", false, "have the ssh-agent at $SSH_AUTH_SOCK sign")
	flags.StringVar(&s.hashTo, "hash-to", "", "write the 32 bytes that a token must sign to this new `file`, and count them as signed")
	flags.StringVar(&s.signature, "signature", "", "attach the 64 bytes in this `file`, which a token has made of those")
	command.MarkFlagsMutuallyExclusive("ssh-agent", "hash-to", "signature")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	return s
}

// open returns the operator's key, and the function that gets its signature.
func (s *signerFlags) open() (key keys.Public, sign func(keys.Hash) ([]byte, error), err error) {
	if !s.agent && s.hashTo == "" && s.signature == "" {
		secret, err := s.passphrase.load(s.keyFile)
		signer := keys.Standard.NewSigner(secret.Signing)
		return signer.Public(), enrol.SigningWith(signer), err
	}
	key, err = enrol.ReadPublicKey(s.keyFile)
	return key, func(hash keys.Hash) ([]byte, error) {
		if !s.agent {
			return os.ReadFile(s.signature)
		}
		conn, err := net.Dial("unix", os.Getenv("SSH_AUTH_SOCK"))
		if err != nil {
			return nil, fmt.Errorf("no ssh-agent answers at $SSH_AUTH_SOCK: %w", err)
		}
		defer func() { _ = conn.Close() }() // The answer has been read.
		return enrol.AskAgent(conn, key, hash)
	}, err
}

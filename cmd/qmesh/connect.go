package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// credentialVariable holds the credential of someone who cannot read the host's key. A flag would
// show it to every user of the machine.
const credentialVariable = "QMESH_CREDENTIAL"

// readTimeout ends a command that only reads, if its host has stopped answering.
const readTimeout = 20 * time.Second

// target is the running host that a command talks to.
type target struct {
	folder  *config.Folder
	api, ca string
	// ownCredentials takes them from the folder, whatever the environment holds.
	ownCredentials bool
	// newest is the manifest in the folder that was dialled, if a credential has needed it.
	newest *manifest.Body
}

func targetFlags(command *cobra.Command) *target {
	return apiFlags(command, folderFlag(command), "--dir")
}

// apiFlags adds the other way to name a host than by the flag for its folder.
func apiFlags(command *cobra.Command, folder *config.Folder, flag string) *target {
	t := &target{folder: folder}
	command.Flags().StringVar(&t.api, "api", "", "the host's API, as unix:PATH or HOST:PORT, in place of "+flag+"; set $"+credentialVariable+" too")
	command.Flags().StringVar(&t.ca, "ca", "", "with --api: use TLS, and trust the certificates in this PEM file")
	return t
}

func (t *target) dial() (*client.Conn, error) {
	at, ca := endpoint.Parse(t.api), t.ca
	if t.api == "" {
		settings, err := t.folder.Config()
		if err != nil {
			return nil, err
		}
		at = t.folder.Endpoint(settings.API)
		ca, _ = settings.TLSFiles(*t.folder)
	}
	if ca == "" || at.Network == "unix" {
		return client.Dial(at.String())
	}
	certificates, err := os.ReadFile(ca)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s holds no PEM certificate", ca)
	}
	settings := &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}
	if t.api == "" { // The address on which a host listens, such as 0.0.0.0, need not be one that its certificate names.
		settings.ServerName = firstName(certificates)
	}
	return client.DialTLS(at.Address, settings), nil
}

// firstName returns a name for which the first certificate of a PEM file is valid, if there is one.
func firstName(certificates []byte) string {
	for block, rest := pem.Decode(certificates); block != nil; block, rest = pem.Decode(rest) {
		switch leaf, err := x509.ParseCertificate(block.Bytes); {
		case err != nil:
		case len(leaf.DNSNames) > 0:
			return strings.Replace(leaf.DNSNames[0], "*", "host", 1)
		case len(leaf.IPAddresses) > 0:
			return leaf.IPAddresses[0].String()
		}
	}
	return ""
}

// connect returns a connection and the named agent's credential, or without a name, the operator's.
func (t *target) connect(agent string) (*client.Conn, string, error) {
	token, err := t.credential(agent)
	if err != nil {
		return nil, "", err
	}
	conn, err := t.dial()
	return conn, token, err
}

func (t *target) credential(agent string) (string, error) {
	if token := os.Getenv(credentialVariable); token != "" && !t.ownCredentials {
		return token, nil
	}
	book, err := credential.Open(*t.folder)
	if err != nil {
		return "", fmt.Errorf("%w: name a host's folder with --dir, or set $%s", err, credentialVariable)
	}
	if agent == "" {
		return book.Operator(), nil
	}
	chain, err := t.folder.Chain()
	if err != nil {
		return "", err
	}
	id, known := chain.Latest().AgentByName(agent)
	if !known {
		return "", fmt.Errorf("this host has no agent %q", agent)
	}
	if t.api == "" {
		t.newest = &chain.Latest().Body
	}
	return book.Agent(chain, id), nil
}

// agent is connect for a command that acts as an agent. The library would wait for a host that is
// down, so this asks once who the agent is, to tell a person at once what is wrong.
func (t *target) agent(ctx context.Context, name string) (*client.Conn, string, error) {
	conn, credential, err := t.connect(name)
	if err != nil {
		return nil, "", err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	who, err := client.Service(conn, credential, qmeshv1connect.NewAgentServiceClient).Describe(ctx, connect.NewRequest(&qmeshv1.DescribeRequest{}))
	switch {
	case connect.CodeOf(err) == connect.CodeUnauthenticated && name != "" && credential == os.Getenv(credentialVariable):
		err = fmt.Errorf("this host refuses the credential in $%s: it may have been replaced, or be another host's", credentialVariable)
	case connect.CodeOf(err) == connect.CodeUnauthenticated && name != "":
		err = fmt.Errorf("this host has no agent %q", name)
	case err != nil:
		err = inPlainWords(err)
	case who.Msg.GetAgent() == "":
		err = errors.New("name one of this host's agents with --as")
	case name != "" && who.Msg.GetAgent() != name:
		err = fmt.Errorf("$%s is the credential of %q, not of %q", credentialVariable, who.Msg.GetAgent(), name)
	}
	if err != nil {
		conn.Close()
		return nil, "", err
	}
	return conn, credential, nil
}

// ask makes one call as the operator, as in ask(ctx, t, operatorService, operator.Status, request).
func ask[Service, In, Out any](
	ctx context.Context, t *target,
	build func(connect.HTTPClient, string, ...connect.ClientOption) Service,
	call func(Service, context.Context, *connect.Request[In]) (*connect.Response[Out], error),
	request *In,
) (*Out, error) {
	conn, credential, err := t.connect("")
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	response, err := call(client.Service(conn, credential, build), ctx, connect.NewRequest(request))
	if err != nil {
		return nil, inPlainWords(err)
	}
	return response.Msg, nil
}

type (
	operatorCalls = qmeshv1connect.OperatorServiceClient
	agentCalls    = qmeshv1connect.AgentServiceClient
)

var (
	operatorService = qmeshv1connect.NewOperatorServiceClient
	agentService    = qmeshv1connect.NewAgentServiceClient
)

// inPlainWords drops the status code from a host's refusal, and tells a refusal from silence.
func inPlainWords(err error) error {
	failure, ok := errors.AsType[*connect.Error](err)
	switch {
	case !ok:
		return err
	case connect.IsWireError(failure):
		return errors.New(printable(failure.Message()))
	}
	return fmt.Errorf("the host does not answer; is `qmesh run` running? %s", failure.Message())
}

// parseRound reads "AUTHORITY/SLOT". For "AUTHORITY" alone, the slot is 0. Digits that begin with 0 are part of an id.
func parseRound(round string) (authority string, slot uint64) {
	at := strings.LastIndexByte(round, '/')
	if slot, err := strconv.ParseUint(round[at+1:], 10, 64); err == nil && at > 0 && round[at+1] != '0' {
		return round[:at], slot
	}
	return round, 0
}

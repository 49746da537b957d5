package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// The most that is read of one reply. A bundle holds all of a network's manifests.
const maxReplyBytes, maxBundleBytes = 64 << 20, 256 << 20

var errCredential = errors.New("the credential holds a line break or another control character")

// withBundles is a client whose calls of Export go through another, with a higher limit.
type withBundles struct {
	qmeshv1connect.AgentServiceClient
	exporter qmeshv1connect.AgentServiceClient
}

func (w withBundles) Export(ctx context.Context, r *connect.Request[qmeshv1.ExportRequest]) (*connect.Response[Bundle], error) {
	return w.exporter.Export(ctx, r)
}

// transient tells a host that is away or not ready from one that has refused, and from a call that cannot work.
func transient(err error) bool {
	failure, ok := errors.AsType[*connect.Error](err)
	if ok && connect.IsWireError(failure) {
		return failure.Code() == connect.CodeUnavailable
	}
	return ok && !hopeless(err)
}

// hopeless reports whether an error that arose on this side would only come again. A broken connection has too many forms to be listed instead.
func hopeless(err error) bool {
	for cause := err; cause != nil; cause = errors.Unwrap(cause) {
		switch cause := cause.(type) { //nolint:errorlint // Each link of the chain is looked at.
		case *tls.CertificateVerificationError, tls.RecordHeaderError, *net.AddrError:
			return true
		case *connect.Error:
			if tooLarge := cause.Code() == connect.CodeResourceExhausted && !connect.IsWireError(cause); tooLarge {
				return true
			}
		}
	}
	return errors.Is(err, proto.Error) || errors.Is(err, errCredential)
}

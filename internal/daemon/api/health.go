package api

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	// healthEvery is how often strangers' health checks can reach the loop, and how long they wait for it.
	healthEvery = 500 * time.Millisecond
	// maxStandardRequest holds the name of a service or a file.
	maxStandardRequest = 1 << 10
	// maxStandardCalls bounds those that one connection has open, since no credential's share counts them.
	maxStandardCalls = 4
)

var serviceNames = []string{
	qmeshv1connect.AgentServiceName, qmeshv1connect.MailServiceName, qmeshv1connect.DispatchServiceName, qmeshv1connect.OperatorServiceName,
	qmeshv1connect.AdminServiceName, qmeshv1connect.AuditServiceName, grpchealth.HealthV1ServiceName,
}

// addStandardServices serves gRPC's health checks and reflection. Probes carry no credential, so
// these need none: they tell one bit, and the published API.
func (s *Server) addStandardServices(mux *http.ServeMux) {
	charged := func(pattern string, next http.Handler) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			conn := connectionOf(r.Context())
			conn.payer.Load().charge(requestPrice)
			defer conn.standardCalls.Add(-1)
			if conn.standardCalls.Add(1) > maxStandardCalls {
				_ = connect.NewErrorWriter().Write(w, r, refuse(connect.CodeResourceExhausted, "a connection may have %d such calls at once", maxStandardCalls))
				return
			}
			r.Body = http.MaxBytesReader(w, r.Body, 16*maxStandardRequest)
			next.ServeHTTP(w, r)
		})
	}
	small, reflector := connect.WithReadMaxBytes(maxStandardRequest), grpcreflect.NewStaticReflector(serviceNames...)
	charged(grpchealth.NewHandler(&health{server: s}, small))
	charged(grpcreflect.NewHandlerV1(reflector, small))
	charged(grpcreflect.NewHandlerV1Alpha(reflector, small))
}

// health says that a host is serving while it is able to vote.
type health struct {
	server *Server

	mu     sync.Mutex
	asked  time.Time
	status grpchealth.Status
}

func (h *health) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && !slices.Contains(serviceNames, request.Service) {
		return nil, refuse(connect.CodeNotFound, "no service %q", request.Service)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.asked) >= healthEvery {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), healthEvery)
		defer cancel()
		ready, err := operatorService{h.server}.Ready(ctx, nil)
		h.asked, h.status = time.Now(), grpchealth.StatusNotServing
		if err == nil && ready.Msg.GetReady() {
			h.status = grpchealth.StatusServing
		}
	}
	return &grpchealth.CheckResponse{Status: h.status}, nil
}

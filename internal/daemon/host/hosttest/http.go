package hosttest

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
)

// Dial connects to a host's socket, whether that is real or in memory.
func Dial(ctx context.Context, socket string) (net.Conn, error) {
	return endpoint.Endpoint{Network: "unix", Address: socket}.Dial(ctx)
}

// HTTP makes one request on a Unix socket as curl would, with a JSON body. Without an answer, the status is 0.
func HTTP(socket, method, path, credential, body string) (status int, answer []byte) {
	web := http.Client{Timeout: WaitLimit, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return Dial(ctx, socket)
		},
	}}
	request, err := http.NewRequest(method, "http://localhost"+path, strings.NewReader(body))
	if err != nil {
		return 0, []byte(err.Error())
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+credential)
	response, err := web.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer func() { _ = response.Body.Close() }()
	answer, err = io.ReadAll(response.Body)
	if err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, answer
}

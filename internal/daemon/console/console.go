// Package console is the read-only web page that shows one host's view of the mesh. Its files are
// in the binary and hold no data: the page calls the operator's API with the viewer's credential.
package console

import (
	"embed"
	"io"
	"net/http"

	"github.com/quarantine-mesh/qmesh/internal/daemon/meshmap"
)

//go:embed index.html console.css console.js api.js panels.js history.js shedding.js suspects.js
var files embed.FS

// policy lets the page reach nothing but its own host, and run no script but its own.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Address returns the link to a console served without TLS. The credential is in the fragment,
// which a browser sends to no server.
func Address(hostPort, viewerCredential string) string {
	return "http://" + hostPort + "/#" + viewerCredential
}

// Handler serves the console's files.
func Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("GET /meshmap.js", text("text/javascript", meshmap.Script))
	mux.Handle("GET /meshmap.css", text("text/css", meshmap.Style))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		mux.ServeHTTP(w, r)
	})
}

func text(contentType, content string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", contentType+"; charset=utf-8")
		_, _ = io.WriteString(w, content)
	}
}

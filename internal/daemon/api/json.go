package api

import (
	"bytes"
	"fmt"
	"net/http"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// strictJSON is the codec for the named content type. Unlike connect's own it refuses unknown
// fields, since a misspelt one would change what a proposal means without a word. It also writes
// zeros and empty lists, so that a script need not know the defaults.
type strictJSON string

func (name strictJSON) Name() string { return string(name) }

func (strictJSON) Marshal(value any) ([]byte, error) {
	message, ok := value.(proto.Message)
	if !ok {
		return nil, fmt.Errorf("%T is not a message", value)
	}
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message)
}

func (strictJSON) Unmarshal(data []byte, value any) error {
	message, ok := value.(proto.Message)
	if !ok {
		return fmt.Errorf("%T is not a message", value)
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if len(data) == 0 {
		return nil
	}
	return protojson.Unmarshal(data, message)
}

// bareRefusals has words for each status that connect sends with no body.
var bareRefusals = map[int]string{
	http.StatusMethodNotAllowed: "a call is a POST",
	http.StatusUnsupportedMediaType: "this call does not take that Content-Type. Send application/json. " +
		"A stream needs gRPC or application/connect+json: with plain JSON, call Poll in place of Follow",
	http.StatusHTTPVersionNotSupported: "a stream that goes both ways needs HTTP/2",
}

// explainingWriter gives those refusals the same body as any other error.
type explainingWriter struct{ http.ResponseWriter }

func (w explainingWriter) WriteHeader(status int) {
	words, bare := bareRefusals[status]
	if bare {
		w.Header().Set("Content-Type", "application/json")
	}
	w.ResponseWriter.WriteHeader(status)
	if bare {
		_, _ = fmt.Fprintf(w, `{"code":"invalid_argument","message":%q}`, words)
	}
}

func (w explainingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

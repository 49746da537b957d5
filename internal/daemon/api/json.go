package api

import (
	"bytes"
	"fmt"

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

package api

import (
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/quarantine-mesh/qmesh/internal/daemon/pipe"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// A request's weight is the memory that decoding it takes besides its own bytes. An empty
// entry of a list takes two bytes to send and a hundred to hold, so size alone says little.
const (
	messageWeight, entryWeight = 112, 48
	// maxWeight holds the longest cursor that a host gives.
	maxWeight = 24 << 20
)

var (
	errHeavy = refuse(connect.CodeResourceExhausted, "the message has too many entries in its lists: it would take over %d bytes to decode", maxWeight)
	// longestLists has the lists of a request that are bounded by their length.
	longestLists = map[protoreflect.FullName]struct {
		length  int
		refusal error
	}{
		"qmesh.v1.Calls.calls":             {maxCalls, errManyCalls},
		"qmesh.v1.ConfirmRequest.cursor":   {maxPositions, errLongCursor},
		"qmesh.v1.ReceiveRequest.cursor":   {maxPositions, errLongCursor},
		"qmesh.v1.ExchangeRequest.confirm": {maxPositions, errLongCursor},
	}
	exchangeRequest = new(qmeshv1.ExchangeRequest).ProtoReflect().Descriptor()
	sessionRequest  = new(qmeshv1.Calls).ProtoReflect().Descriptor()
)

// methodAt returns the method that a path calls, or nil.
func methodAt(path string) protoreflect.MethodDescriptor {
	if path == pipe.MailPath {
		path = "/qmesh.v1.MailService/Exchange"
	}
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.Replace(strings.TrimPrefix(path, "/"), "/", ".", 1)))
	method, _ := found.(protoreflect.MethodDescriptor)
	return method
}

// weighBinary stops where the message is malformed, as its decoder will.
func weighBinary(data []byte, kind protoreflect.MessageDescriptor) (weight int, err error) {
	var lengths [16]int // Of the lists, by their fields' numbers.
	for f := (fields{rest: data}); f.next(); {
		number, wireType := protowire.DecodeTag(f.tag)
		field := kind.Fields().ByNumber(number)
		switch {
		case field == nil || wireType != protowire.BytesType:
		case field.Message() != nil:
			inner, err := weighBinary(f.bytes, field.Message())
			if err != nil {
				return 0, err
			}
			weight += messageWeight + inner
			if longest, bounded := longestLists[field.FullName()]; bounded {
				if lengths[number]++; lengths[number] > longest.length {
					return 0, longest.refusal
				}
			}
		case field.IsList():
			weight += entryWeight
		}
		if weight > maxWeight {
			return 0, errHeavy
		}
	}
	return weight, nil
}

// weighJSON counts objects, and the other entries of arrays.
func weighJSON(data []byte) (weight int, err error) {
	var (
		arrays  uint64 // A bit for each open bracket, the innermost lowest.
		counted bool   // The array's last entry was an object.
	)
	for i := 0; i < len(data); i++ {
		switch data[i] {
		case '"':
			for i++; i < len(data) && data[i] != '"'; i++ {
				if data[i] == '\\' {
					i++
				}
			}
			counted = false
		case '{':
			weight, arrays = weight+messageWeight, arrays<<1
		case '[':
			arrays, counted = arrays<<1|1, false
		case '}', ']':
			arrays, counted = arrays>>1, true
		case ',':
			if arrays&1 == 1 && !counted {
				weight += entryWeight
			}
			counted = false
		}
	}
	if weight > maxWeight {
		return 0, errHeavy
	}
	return weight, nil
}

// leanBinary is the binary codec. It drops unknown fields, which a waiting call would hold on to.
type leanBinary struct{}

func (leanBinary) Name() string { return "proto" }

func (leanBinary) Marshal(value any) ([]byte, error) { return proto.Marshal(value.(proto.Message)) }

func (leanBinary) Unmarshal(data []byte, value any) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, value.(proto.Message))
}

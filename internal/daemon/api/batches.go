package api

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// countedBatches is the binary codec of the agent service. It counts a batch's calls before it decodes them,
// since an empty call takes two bytes to send and a hundred to hold.
type countedBatches struct{}

func (countedBatches) Name() string { return "proto" }

func (countedBatches) Marshal(value any) ([]byte, error) { return proto.Marshal(value.(proto.Message)) }

func (countedBatches) Unmarshal(data []byte, value any) error {
	if _, isBatch := value.(*qmeshv1.Calls); isBatch {
		for rest, calls := data, 1; len(rest) > 0; calls++ {
			_, _, size := protowire.ConsumeField(rest)
			if size < 0 {
				return protowire.ParseError(size)
			}
			if calls > maxCalls {
				return fmt.Errorf("a batch holds at most %d calls", maxCalls)
			}
			rest = rest[size:]
		}
	}
	return proto.Unmarshal(data, value.(proto.Message))
}

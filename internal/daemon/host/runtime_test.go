package host

import "testing"

func TestGarbageTakesNoOrdinaryHostPastItsMemoryAndALargerOneKeepsRoomForSome(t *testing.T) {
	const fullQueues, programText = 144 << 20, 40 << 20
	if limit := memoryLimit(fullQueues); limit+programText > 256<<20 {
		t.Errorf("a host with full queues may take %d bytes", limit)
	}
	if live := int64(1 << 30); memoryLimit(live) < live+live/8 {
		t.Errorf("a large host may take only %d bytes", memoryLimit(live))
	}
}

package mailbox

import "github.com/quarantine-mesh/qmesh/internal/protocol/core"

// Erase leaves a stopped host's disk with nothing of messages, as a new one is.
func Erase(disk core.Disk) {
	for _, table := range []core.Table{tableOutRuns, tableOutStreams, tableInRuns, tableInStreams, tableStarts, tableLife, tableOldInStreams} {
		var keys [][]byte
		disk.Scan(table, nil, func(key, _ []byte) bool {
			keys = append(keys, key)
			return true
		})
		for _, key := range keys {
			disk.Delete(table, key)
		}
	}
}

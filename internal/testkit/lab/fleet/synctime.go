package fleet

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/dilation"
)

// timedSyncs is how many syncs show what the disk takes.
const timedSyncs = 31

// lostSyncTime returns how much shorter a sync in dir seems in slow time than it is. The hosts' disks add that to each.
func lostSyncTime(dir string) (time.Duration, error) {
	if dilation.Factor() == 1 {
		return 0, nil
	}
	file, err := os.CreateTemp(dir, "sync")
	if err != nil {
		return 0, err
	}
	took := make([]time.Duration, timedSyncs)
	for i := range took {
		began := time.Now()
		_, writeErr := file.WriteAt([]byte{byte(i)}, 0)
		err, took[i] = errors.Join(err, writeErr, file.Sync()), time.Since(began)
	}
	slices.Sort(took)
	return dilation.True(took[timedSyncs/2]) - took[timedSyncs/2], errors.Join(err, file.Close())
}

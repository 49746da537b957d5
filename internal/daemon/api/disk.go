package api

import (
	"context"
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

const (
	// lowDiskDays is when a host begins to report its disk.
	lowDiskDays = 7
	// The disk is looked at often after a start, while the rate of rounds is still becoming known, and then seldom.
	minDiskGap, maxDiskGap = 5 * time.Second, time.Minute
)

// WatchDisk keeps the days of disk left up to date, until ctx ends. available may block, so it is called off the loop.
func (s *Server) WatchDisk(ctx context.Context, available func() (bytes uint64, err error)) {
	for began := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(max(time.Since(began)/4, minDiskGap), maxDiskGap)):
		}
		free, err := available()
		s.loop.Do(func(n *node.Node) {
			s.diskDays = nil
			if days := n.Rounds.History.Usage().DaysLeft(free); err == nil && !math.IsInf(days, 0) {
				s.diskDays = &days
			}
			s.watch.DiskLow = s.diskDays != nil && *s.diskDays < lowDiskDays
		})
	}
}

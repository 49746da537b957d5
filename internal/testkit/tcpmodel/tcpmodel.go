// Package tcpmodel says what TCP makes of an emulated or simulated line.
package tcpmodel

import (
	"math"
	"time"
)

// These are Linux's, on Ethernet.
const (
	segmentBytes = 1448
	leastTimeout = 200 * time.Millisecond
	maxTimeout   = 2 * time.Minute
)

func segments(bytes int) int { return (bytes + segmentBytes - 1) / segmentBytes }

// mathis is the factor in the formula of Mathis and others, fitted to Reno on Linux. BBR gets more out of a lossy line.
const mathis = 0.8

// Rate returns the bits a second that congestion control leaves of a rate. 0 is unlimited.
func Rate(rate int64, delay time.Duration, loss float64) int64 {
	if loss == 0 || delay == 0 {
		return rate
	}
	most := int64(8 * segmentBytes / (2 * delay).Seconds() * mathis / math.Sqrt(loss))
	if rate == 0 {
		return most
	}
	return max(1, min(most, int64(float64(rate)*(1-loss))))
}

// Stall draws how much later a write arrives for the segments that it loses. All that follows must wait behind it.
// The sender notices a loss from the next segment's acknowledgement, or else by its timeout, which then doubles. So too for a second loss.
// The next write is not known yet, so quiet, the pause before this one, stands for the pause after it.
func Stall(bytes int, quiet, delay time.Duration, loss float64, random func() float64) (longest time.Duration) {
	if loss == 0 {
		return 0
	}
	trip := 2 * delay
	for range segments(bytes) { // The last comes first.
		stall, timeout, noticed := time.Duration(0), trip+trip/2+leastTimeout, min(max(quiet, 0), maxTimeout)+trip+trip/4
		for random() < loss {
			if stall += min(noticed, timeout); timeout < noticed {
				timeout = min(2*timeout, maxTimeout)
			}
		}
		longest = max(longest, stall)
		quiet = 0
	}
	return longest
}

// MeanStall returns the least that loss delays a segment on average: the round trip in which each loss is noticed.
func MeanStall(delay time.Duration, loss float64) time.Duration {
	return time.Duration(float64(2*delay) * loss / (1 - loss))
}

// headerBytes are those of IPv4 and of TCP with timestamps.
const headerBytes = 52

// Sent counts what one end has given to TCP.
type Sent struct{ Bytes, Segments int64 }

// Add counts one write.
func (s *Sent) Add(bytes int) {
	s.Bytes, s.Segments = s.Bytes+int64(bytes), s.Segments+int64(segments(bytes))
}

// OnLine returns the bytes that leave this end, given what the other has sent. Each segment of that is acknowledged by itself, which is the most that TCP does.
func (s Sent) OnLine(other Sent) int64 { return s.Bytes + headerBytes*(s.Segments+other.Segments) }

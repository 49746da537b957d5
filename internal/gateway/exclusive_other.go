//go:build !linux

package gateway

import "time"

// blind sees no other process, since that needs Linux.
type blind struct{}

func thisMachine() machine { return blind{} }

func (blind) hold(...any) bool                            { return true }
func (blind) othersHold(...any) bool                      { return false }
func (blind) release()                                    {}
func (blind) listen(string) bool                          { return false }
func (blind) tell(string)                                 {}
func (blind) remember(string, time.Time)                  {}
func (blind) recollect(string) (time.Duration, time.Time) { return 0, time.Time{} }
func (blind) heard(string) bool                           { return false }

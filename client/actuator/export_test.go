package actuator

import "time"

// SlowDown makes each later write of the state file take some time. Run must not have begun.
func (a *Actuator) SlowDown(by time.Duration) {
	replace := a.state.replace
	a.state.replace = func(path string, data []byte) error {
		time.Sleep(by)
		return replace(path, data)
	}
}

package desk

import (
	"fmt"
	"maps"
	"slices"
)

// outdated refuses a shed while half of the gateways or more are of version 6 or older. They cannot read a step with words,
// so the voters would never free the limit. Fewer are only passed over, since a liar must not be able to stop all orders.
func (d *Desk) outdated() error {
	old := slices.DeleteFunc(slices.Sorted(maps.Keys(d.reports)), func(gateway string) bool { return !d.reports[gateway].elder })
	if 2*len(old) < len(d.Table.AllGateways()) || len(old) == 0 {
		return nil
	}
	return fmt.Errorf("nothing is switched, since these gateways are of version 6 or older. Move them on to this release first: %s", list(old))
}

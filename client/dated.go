package client

import (
	"context"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// Dated returns a new motion id: the name, dated with the authority's present slot. Such an id waits for no host to copy history, unless a handover follows its date.
// Keep it for each retry of the question, since the same name with another date is another id.
func (a *Agent) Dated(ctx context.Context, authority, name string) (string, error) {
	who, err := a.Describe(ctx)
	if err != nil {
		return "", err
	}
	slot, proposes := who.GetPresentSlots()[authority]
	if !proposes {
		return "", fmt.Errorf("the agent may not propose to %q", authority)
	}
	return tally.Dated(name, slot), nil
}

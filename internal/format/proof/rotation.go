package proof

import (
	"errors"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// CheckRotations refuses a later manifest that would end a quarantine without a readmission. Hosts do not
// make this check on one that is already spreading, since those that refused it would be cut off from the rest.
func CheckRotations(chain *manifest.Chain, later *manifest.Body, guilty []blame.Finding) (err error) {
	for _, finding := range guilty {
		if later.Reinstates(chain.Latest(), finding.Host, finding.Key) {
			err = errors.Join(err, fmt.Errorf("%s It can be readmitted only with a new key: bring its new enrolment, and draft again", Explain(chain, finding)))
		}
		if later.RotatesOut(chain.Latest(), finding.Host, finding.Key) {
			err = errors.Join(err, fmt.Errorf("%s A new key for it would end its quarantine: draft again with --readmit %[2]s once it has been cleaned, or with --revoke %[2]s",
				Explain(chain, finding), later.Hosts[finding.Host].Name))
		}
	}
	return err
}

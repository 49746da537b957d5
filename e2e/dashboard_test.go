package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// With no colour mode, Grafana paints a timeline's least value green and its greatest red. With no display name, it names no gauge that stands alone.
func TestDashboardLeavesNoColourAndNoNameToGrafanasDefaults(t *testing.T) {
	var dashboard struct {
		Panels []struct {
			Title, Type string
			Targets     []struct{ LegendFormat string }
			FieldConfig struct {
				Defaults struct {
					DisplayName string
					Color       struct{ Mode, FixedColor string }
				}
			}
		}
	}
	tooltest.Must(0, json.Unmarshal(tooltest.Must(os.ReadFile("../packaging/dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		switch own := panel.FieldConfig.Defaults; panel.Type {
		case "state-timeline":
			if own.Color.Mode != "thresholds" && (own.Color.Mode != "fixed" || own.Color.FixedColor == "green") {
				t.Errorf("%q may show trouble as green", panel.Title)
			}
		case "bargauge":
			if own.DisplayName != "${__field.labels."+strings.Trim(panel.Targets[0].LegendFormat, "{}")+"}" {
				t.Errorf("%q does not name a lone gauge", panel.Title)
			}
		}
	}
}

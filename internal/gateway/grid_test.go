package gateway

import (
	"os"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestQuestionsOfTheGridDemoCloseAsSoonAsItsRestoreIsSaved(t *testing.T) {
	const first = "[question.shed]"
	_, questions, _ := strings.Cut(string(tooltest.Must(os.ReadFile("../testkit/lab/grid/gateway.toml"))), first)
	onBench(t, tablesBefore(declared, first)+first+strings.ReplaceAll(questions, "{threshold}", "30"), func(b *bench) {
		shed := b.outcome("", "shed", "30")
		shed.Expires = shed.Opened.Add(b.g.questions["shed"].validFor)
		b.give(shed)
		b.want(3*second, "trip=1", "")
		b.automatic("restore", "restore")
		b.want(second, "shut=1", "")
	})
}

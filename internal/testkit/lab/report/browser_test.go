package report

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/browsertest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestPageFollowsTheSliderAndTellsAHostsStoryInABrowser(t *testing.T) {
	tooltest.Slow(t)
	dir := record(t, saved)
	tooltest.Must(Judge(dir, []string{dir}, io.Discard))
	page := browsertest.Open(t, "file://"+filepath.Join(dir, pageFile))
	page.Await("#map ul", "compromised 1")
	page.Screenshot("report")

	page.MustElement("#map input").MustInput(hostile).MustBlur()
	page.Await("#host", "Host "+hostile+": ")
	page.Await("#host", "slander")

	page.MustElement("#time").MustEval(`() => { this.value = 1; this.dispatchEvent(new Event("input")) }`)
	page.Await("#map ul", "ok 4")

	page.MustSetViewport(390, 800, 1, true)
	if height := page.MustEval(`() => document.querySelector("svg text").getBoundingClientRect().height`).Num(); height < 10 {
		t.Errorf("on a phone a label is %v pixels high", height)
	}
}

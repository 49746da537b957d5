// Package browsertest opens pages in a real, headless Chromium, for tests.
package browsertest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Page is an open page. Its Must methods end the test on an error.
type Page struct {
	*rod.Page
	t testing.TB
}

// Open opens url, and skips the test if there is no Chromium. The test fails if the page's script
// throws, or if the page asks for anything outside url's folder.
// It waits out a closed port: a host opens its console's last, and anew with each incarnation.
func Open(t testing.TB, url string) *Page {
	t.Helper()
	browser := start(t)
	home := url[:strings.LastIndexByte(strings.Split(url, "#")[0], '/')+1]
	for {
		page := &Page{browser.MustPage(), t}
		page.MustSetViewport(1440, 860, 1, false)
		reportFaults := page.watch(home)
		unanswered := page.load(url, home)
		if unanswered == "" {
			t.Cleanup(reportFaults)
			return page
		}
		t.Log("no answer yet:", unanswered)
		page.MustClose()
		time.Sleep(500 * time.Millisecond) // The browser's lifetime ends this loop.
	}
}

var closedPort = regexp.MustCompile(`ERR_(CONNECTION_(REFUSED|RESET|CLOSED)|EMPTY_RESPONSE)`)

// load says what got no answer at all, of the page and of its scripts and styles in home. An HTTP error is an answer.
func (p *Page) load(url, home string) (unanswered string) {
	p.t.Helper()
	if err := p.Navigate(url); err != nil {
		if !closedPort.MatchString(err.Error()) {
			p.t.Fatal(err)
		}
		return err.Error()
	}
	return p.MustWaitLoad().MustEval(`(home) => performance.getEntriesByType("resource")
		.filter((e) => ["script", "link"].includes(e.initiatorType) && home.startsWith("http") && e.name.startsWith(home) && e.responseStatus === 0)
		.map((e) => e.name).join(" ")`, home).Str()
}

// watch notes what the page does wrong from now on, and returns the function that fails the test for it.
func (p *Page) watch(home string) (report func()) {
	var mu sync.Mutex
	var faults []string
	fault := func(text string) {
		mu.Lock()
		defer mu.Unlock()
		faults = append(faults, text)
	}
	go p.EachEvent(
		func(e *proto.RuntimeExceptionThrown) {
			fault("the script threw: " + e.ExceptionDetails.Exception.Description)
		},
		func(e *proto.LogEntryAdded) {
			if e.Entry.Source == proto.LogLogEntrySourceSecurity {
				fault("the page broke its own policy: " + e.Entry.Text)
			}
		},
		func(e *proto.NetworkRequestWillBeSent) {
			if !strings.HasPrefix(e.Request.URL, home) && !strings.HasPrefix(e.Request.URL, "data:") {
				fault("the page asked for " + e.Request.URL)
			}
		},
	)()
	return func() {
		mu.Lock()
		defer mu.Unlock()
		for _, text := range faults {
			p.t.Error(text)
		}
	}
}

// lifetime is how long a browser may run. It only detects a hang.
const lifetime = 4 * time.Minute

// start runs a browser, and kills it when the test or its lifetime ends. Rod's launcher would wait for ever for one that hangs as it starts or closes.
func start(t testing.TB) *rod.Browser {
	t.Helper()
	path, found := launcher.LookPath()
	if !found {
		tooltest.Missing(t, "Chromium")
	}
	dir := tooltest.Must(os.MkdirTemp("", "chromium")) // That of t.TempDir may be too long for a socket's path.
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	ctx, cancel := context.WithTimeout(t.Context(), lifetime)
	t.Cleanup(cancel)
	chromium := exec.CommandContext(ctx, path, launcher.New().UserDataDir(dir).NoSandbox(os.Geteuid() == 0).
		Set("disable-gpu").Set("disable-quic").Set("disable-component-update").
		Set("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*").FormatArgs()...)
	output := tooltest.Must(os.Create(filepath.Join(dir, "output")))
	defer func() { _ = output.Close() }()
	chromium.Env, chromium.Stderr, chromium.SysProcAttr = append(os.Environ(), "TMPDIR="+dir), output, &syscall.SysProcAttr{Setpgid: true}
	chromium.Cancel = func() error { return syscall.Kill(-chromium.Process.Pid, syscall.SIGKILL) }
	if err := chromium.Start(); err != nil {
		t.Fatal(err)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = chromium.Wait()
	}()
	t.Cleanup(func() { <-ended })
	for {
		said := tooltest.Must(os.ReadFile(output.Name()))
		if control := controlURL.FindSubmatch(said); control != nil {
			return rod.New().Context(ctx).ControlURL(string(control[1])).NoDefaultDevice().WithPanic(func(err any) { t.Fatalf("%v\n%s", err, debug.Stack()) }).MustConnect()
		}
		select {
		case <-ended:
			t.Fatalf("Chromium never listened: %v\n%s", chromium.ProcessState, tooltest.Must(os.ReadFile(output.Name())))
		case <-time.After(20 * time.Millisecond):
		}
	}
}

var controlURL = regexp.MustCompile(`(ws://\S+)\n`)

// Await waits until the element that selector finds shows text.
func (p *Page) Await(selector, text string) {
	p.t.Helper()
	shows := rod.Eval(`(selector, text) => { const e = document.querySelector(selector); return !!e?.checkVisibility() && e.innerText.includes(text) }`, selector, text)
	if err := p.Timeout(time.Minute).Wait(shows); err != nil {
		p.t.Fatalf("%s never showed %q: %v. The page says:\n%s", selector, text, err, p.MustEval(`() => document.body.innerText`).Str())
	}
}

// Click waits for a visible element that selector finds, and clicks it in the same step, since a live page may replace it at any time.
func (p *Page) Click(selector string) {
	p.t.Helper()
	clicked := rod.Eval(`(selector) => { const e = document.querySelector(selector); return !!e?.checkVisibility() && (e.click(), true) }`, selector)
	if err := p.Timeout(time.Minute).Wait(clicked); err != nil {
		p.t.Fatalf("%s never came: %v. The page says:\n%s", selector, err, p.MustEval(`() => document.body.innerText`).Str())
	}
}

// Screenshot saves a picture of the page in the folder that $QMESH_SCREENSHOTS names, if it is set.
func (p *Page) Screenshot(name string) {
	if dir := os.Getenv("QMESH_SCREENSHOTS"); dir != "" {
		p.MustScreenshotFullPage(filepath.Join(dir, name+".png"))
	}
}

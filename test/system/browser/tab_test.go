package browser

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// hostile would run script or load an image if any page took it for more than text.
const hostile = `</code><img src=x onerror=window.hacked=1><script>window.hacked=1</script>&amp;'`

// tab is one page of a browser of its own. Its methods fail the test on any error.
type tab struct {
	t    *testing.T
	ctx  context.Context //nolint:containedctx // chromedp keeps the browser in a context
	root string
}

func chromium(t *testing.T) string {
	longtest.Skip(t)
	t.Helper()
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("skipped: the console was not tested, because Chromium is not on PATH")
	return ""
}

// open shows the console that engine serves, through a front with basic authentication and a path prefix.
// Any exception, breach of the page's policy or request outside the prefix fails the test.
func open(t *testing.T, engine http.Handler) *tab {
	t.Helper()
	const prefix = "/ops/terrace"
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium(t)), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("hide-scrollbars", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.WSURLReadTimeout(cluster.Patience))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reads := r.Method == http.MethodGet || strings.HasPrefix(r.URL.Path, prefix+"/api/v1/query")
		if !strings.HasPrefix(r.URL.Path, prefix+"/") || !reads {
			t.Errorf("the console sent %s %s", r.Method, r.URL)
		}
		if user, password, _ := r.BasicAuth(); user != "oncall" || password != "secret" {
			w.Header().Set("WWW-Authenticate", "Basic")
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		http.StripPrefix(prefix, engine).ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)

	ctx, stopProcess := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), options...)
	ctx, stopTab := chromedp.NewContext(ctx)
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range messages {
			if err != nil {
				return
			}
			// The browser logs each refused call under "network", and the tests cause some.
			if m.IsException() || m.Type == "error" && m.Source != "network" {
				t.Errorf("the browser reported: %s", m)
			}
		}
	}()
	t.Cleanup(func() {
		stopTab()
		stopProcess()
		<-done
	})
	b := &tab{t, ctx, strings.Replace(front.URL, "//", "//oncall:secret@", 1) + prefix + "/"}
	b.do(chromedp.EmulateViewport(1360, 860), chromedp.Navigate(b.root))
	b.expect("nav", "Rollout")
	return b
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, cluster.Patience)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, steps...))
}

func evaluate[T any](b *tab, script string) T {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](script))
	require.NoError(b.t, err, script)
	return result
}

// until waits for a script to be true.
func (b *tab) until(script string) {
	b.t.Helper()
	for deadline := time.Now().Add(cluster.Patience / 3); !evaluate[bool](b, "Boolean("+script+")"); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.screenshot("failed")
			require.FailNow(b.t, "never true: "+script, "the page says:\n%.3000s", evaluate[string](b, "document.body.innerText"))
		}
	}
}

// expect waits until some element that selector matches has each text.
func (b *tab) expect(selector string, texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.until(fmt.Sprintf("[...document.querySelectorAll(%q)].some(e => e.textContent.includes(%q))", selector, text))
	}
}

func (b *tab) count(selector string) int {
	b.t.Helper()
	return evaluate[int](b, fmt.Sprintf("document.querySelectorAll(%q).length", selector))
}

func (b *tab) visit(fragment string) {
	b.t.Helper()
	evaluate[string](b, fmt.Sprintf("location.hash = %q", fragment))
}

// focus waits for an element and gives it the keyboard.
func (b *tab) focus(selector string) {
	b.t.Helper()
	b.until(fmt.Sprintf("document.querySelector(%q)", selector))
	evaluate[bool](b, fmt.Sprintf("document.querySelector(%q).focus(), true", selector))
}

// press types as a keyboard does. chromedp.KeyEvent would type a key's character even if the page has taken the key.
func (b *tab) press(keys string) {
	b.t.Helper()
	for _, key := range keys {
		events := kb.Encode(key)
		down, up := events[0], events[len(events)-1]
		down.Text = events[1].Text
		for _, event := range []*input.DispatchKeyEventParams{down, up} {
			_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, *event)
			require.NoError(b.t, err)
		}
	}
}

// fill selects all the text of a field or the editor, and types over it.
func (b *tab) fill(selector, keys string) {
	b.t.Helper()
	b.focus(selector)
	b.do(chromedp.KeyEvent("a", chromedp.KeyModifiers(chromedp.ModifierCtrl)))
	b.press(keys)
}

// activate uses a link or a button by keyboard.
func (b *tab) activate(selector string) {
	b.t.Helper()
	b.focus(selector)
	b.press(kb.Enter)
}

func (b *tab) requireTextStayedText() {
	b.t.Helper()
	require.Zero(b.t, b.count(`main img[src], main script, [onerror]`))
	require.False(b.t, evaluate[bool](b, `"hacked" in window`))
}

// screenshot saves the page in the folder TERRACE_SCREENSHOTS, if that is set.
func (b *tab) screenshot(name string) {
	b.t.Helper()
	if dir := os.Getenv("TERRACE_SCREENSHOTS"); dir != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(dir, name+".png"), image, 0o644))
	}
}

func (b *tab) darken() {
	b.t.Helper()
	b.focus("[aria-label=Theme]")
	b.press("d")
	b.until(`getComputedStyle(document.documentElement).colorScheme === "dark"`)
}

func section(title string) string { return fmt.Sprintf("section[aria-label=%q] ", title) }

func fact(name string) string { return fmt.Sprintf("[data-fact=%q] dd", name) }

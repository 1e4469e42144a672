//go:build browser

// Package browser_test drives the web console of a real cell in headless Chromium.
package browser_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/harness"
)

// countGreenScript counts the visible elements that are painted green, whatever their classes.
const countGreenScript = `[...document.querySelectorAll("body *")].filter((element) => {
	const style = getComputedStyle(element);
	return element.checkVisibility() && [style.color, style.fill, style.backgroundColor].some((color) => {
		const [red, green, blue] = (color.match(/[\d.]+/g) ?? []).map(Number);
		return green > 1.2 * red && green > 1.2 * blue;
	});
}).length`

func TestMain(m *testing.M) { harness.RunTests(m) }

// page is one browser tab.
type page struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, url string) page {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		// A secured test cell has its own certificate authority.
		chromedp.Flag("ignore-certificate-errors", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stopBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	p := page{t, ctx}
	p.runSteps(chromedp.EmulateViewport(1360, 720), chromedp.Navigate(url))
	return p
}

func (p page) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, steps...))
}

func (p page) evaluateNumber(script string) int {
	p.t.Helper()
	number, err := chromedp.Run(p.ctx, chromedp.Evaluate[int](script))
	require.NoError(p.t, err)
	return number
}

func (p page) countElements(selector string) int {
	return p.evaluateNumber("document.querySelectorAll(`" + selector + "`).length")
}

func (p page) clickElement(selector string) {
	p.evaluateNumber("document.querySelector(`" + selector + "`).click(), 0")
}

func (p page) waitForText(expected string) {
	p.t.Helper()
	harness.WaitUntil(p.t, func(t *assert.CollectT) {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		require.NoError(t, err)
		require.Contains(t, text, expected)
	})
}

func (p page) saveScreenshot(name string) {
	if directory := os.Getenv("PLIMSOLL_SCREENSHOT_DIRECTORY"); directory != "" {
		image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		require.NoError(p.t, err)
		require.NoError(p.t, os.WriteFile(filepath.Join(directory, name+".png"), image, 0o644))
	}
}

func (p page) openView(path string) { p.evaluateNumber("location.hash = `#/" + path + "`, 0") }

func (p page) isVisible(selector string) bool {
	return p.evaluateNumber("+document.querySelector(`"+selector+"`).checkVisibility()") == 1
}

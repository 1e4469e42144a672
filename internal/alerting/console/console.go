// Package console renders the web console.
//
// The page and its assets hold no data and need no token. The page's script requests a view each second, with
// the operator's token, and this package renders it with html/template, which escapes every name.
package console

import (
	"bytes"
	"cmp"
	"embed"
	"html/template"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed assets templates
var files embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"escapeControls":         display.Escape,
	"describeAlert":          display.DescribeAlert,
	"listSteps":              display.ListSteps,
	"joinRules":              display.JoinRules,
	"formatTime":             display.FormatTime,
	"formatSeconds":          func(at time.Time) string { return at.UTC().Format(time.Stamp) },
	"formatBytes":            humanize.IBytes,
	"formatCount":            func(count int, noun string) string { return english.Plural(count, noun, "") },
	"buildPlot":              buildPlot,
	"formatAlertHoldersLink": formatAlertHoldersLink,
	"describeHistoryGap":     display.DescribeHistoryGap,
	"buildGauge":             buildGauge,
	"joinFirst":              display.JoinFirst,
	"formatFilter":           display.FormatFilter,
	"formatSilenceScope":     display.FormatSilenceScope,
	"describeNote":           display.DescribeNote,
	"describeHolder":         display.DescribeHolder,
	"formatFill":             formatFill,
	"describeFinding":        display.DescribeFinding,
	"listCounts":             display.ListActiveCounts,
	"formatIncidentState":    display.FormatIncidentState,
	"describeIncidentState":  display.DescribeIncidentState,
	"listDescriptionLines":   display.ListDescriptionLines,
	"listIncidentRules":      display.ListIncidentRules,
	"listRunbookRules":       display.ListRunbookRules,
	"formatRunbookText":      display.FormatRunbookText,
	"splitCodeSpans":         func(markdown string) []string { return strings.Split(markdown, "`") },
	"isOdd":                  func(index int) bool { return index%2 == 1 },
	"formatClusterName":      func(cluster string) string { name, _ := action.SplitEpoch(cluster); return name },
}).ParseFS(files, "templates/*.html"))

// ServeAsset serves a static file, or the page itself if name is empty.
func ServeAsset(w http.ResponseWriter, r *http.Request, name string) {
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	http.ServeFileFS(w, r, files, "assets/"+path.Base(cmp.Or(name, "page.html")))
}

// WriteView writes the view of that name: "overview" takes an *Overview, "incidents" an *IncidentList, and so on.
func WriteView(w http.ResponseWriter, name string, data any) error {
	var view bytes.Buffer
	if err := templates.ExecuteTemplate(&view, name+".html", data); err != nil {
		return err
	}
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = view.WriteTo(w) // After a write error there is no client to tell.
	return nil
}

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
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/display"
)

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed assets templates
var files embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"escapeControls": display.Escape,
	"describeAlert":  display.DescribeAlert,
	"listSteps":      display.ListSteps,
	"joinRules":      display.JoinRules,
	"formatTime":     display.FormatTime,
	"formatSeconds":  func(at time.Time) string { return at.UTC().Format(time.Stamp) },
	"formatBytes":    humanize.IBytes,
	"formatCount":    func(count int, noun string) string { return english.Plural(count, noun, "") },
	"buildPlot":      buildPlot,
}).ParseFS(files, "templates/*.html"))

// ServeAsset serves a static file, or the page itself if name is empty.
func ServeAsset(w http.ResponseWriter, r *http.Request, name string) {
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	http.ServeFileFS(w, r, files, "assets/"+path.Base(cmp.Or(name, "page.html")))
}

// WriteOverview writes the view of the whole cell.
func WriteOverview(w http.ResponseWriter, overview *Overview) error {
	return writeView(w, "overview.html", overview)
}

// WriteAlert writes the view of one alert. incidents are those of its cluster.
func WriteAlert(w http.ResponseWriter, alert *api.Alert, incidents []api.Incident) error {
	return writeView(w, "alert.html", struct {
		*api.Alert
		IncidentLines []string
	}{alert, display.DescribeIncidents(alert, incidents)})
}

func writeView(w http.ResponseWriter, name string, data any) error {
	var view bytes.Buffer
	if err := templates.ExecuteTemplate(&view, name, data); err != nil {
		return err
	}
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = view.WriteTo(w) // After a write error there is no client to tell.
	return nil
}

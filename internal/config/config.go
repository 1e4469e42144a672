package config

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Config is the whole configuration of a cell. The zero value is the default. It round-trips through encoding/json.
type Config struct {
	Evaluation
	OwnCounters []OwnCounter `json:"own_counters,omitempty"`
	// ExpectedClusters names the clusters that read unchecked, and page, even if they have never reported.
	ExpectedClusters   []string            `json:"expected_clusters,omitempty"`
	MaintenanceWindows []MaintenanceWindow `json:"maintenance_windows,omitempty"`
	Receivers          []Receiver          `json:"receivers,omitempty"`
	Incidents          Incidents           `json:"incidents,omitzero"`
	Retention          Retention           `json:"retention,omitzero"`
	Limits             Limits              `json:"limits,omitzero"`
	Archive            Archive             `json:"archive,omitzero"`
	// ConsoleURL is the address under which notifications link to the web console.
	ConsoleURL string `json:"console_url,omitempty"`
}

// Duration is written as in Prometheus: "500ms", "1h30m" or "90d".
type Duration = model.Duration

// Retention bounds the verdict store. A zero field keeps the store's default.
type Retention struct {
	VerdictAge   Duration `json:"verdict_age,omitempty"`
	VerdictBytes Quantity `json:"verdict_bytes,omitempty"`
	AlertAge     Duration `json:"alert_age,omitempty"`
	AlertBytes   Quantity `json:"alert_bytes,omitempty"`
}

// Incidents holds the delays before an incident opens or resolves.
type Incidents struct {
	UncheckedAfter Duration `json:"unchecked_after,omitempty"`
	ResolveAfter   Duration `json:"resolve_after,omitempty"`
}

// GetUncheckedAfter returns how long a cluster may stay unchecked, or a node without quorum, before that pages.
func (i Incidents) GetUncheckedAfter() time.Duration {
	return cmp.Or(time.Duration(i.UncheckedAfter), time.Minute)
}

// GetResolveAfter returns how long after its last alert an incident stays open at least.
func (i Incidents) GetResolveAfter() time.Duration {
	return cmp.Or(time.Duration(i.ResolveAfter), 5*time.Minute)
}

// MaintenanceWindow mutes delivery from Start until End. An empty Cluster or Rules matches everything.
type MaintenanceWindow struct {
	Cluster string     `json:"cluster,omitempty"`
	Rules   []api.Rule `json:"rules,omitempty"`
	Start   time.Time  `json:"start"`
	End     time.Time  `json:"end"`
	Reason  string     `json:"reason"`
}

// IsMuted reports whether a maintenance window covers rule in cluster, which may have an epoch, at a time.
func (c *Config) IsMuted(cluster string, rule api.Rule, at time.Time) bool {
	name, _ := action.SplitEpoch(cluster)
	return slices.ContainsFunc(c.MaintenanceWindows, func(window MaintenanceWindow) bool {
		return MatchGlob(window.Cluster, name) && (len(window.Rules) == 0 || slices.Contains(window.Rules, rule)) &&
			!at.Before(window.Start) && at.Before(window.End)
	})
}

// IsPaged reports whether breaking rule in cluster opens an incident.
func (c *Config) IsPaged(cluster string, rule api.Rule) bool {
	return c.GetMode(cluster, rule) == ModePage
}

// Receiver is a destination of notifications. Exactly one of Alertmanager and Webhook is set.
// A secret is named, not included: it is a file in the secrets directory of each node.
type Receiver struct {
	Name         string        `json:"name"`
	Alertmanager *Alertmanager `json:"alertmanager,omitempty"`
	Webhook      *Webhook      `json:"webhook,omitempty"`
	// BearerTokenSecret names the secret that is sent in the Authorization header.
	BearerTokenSecret string `json:"bearer_token_secret,omitempty"`
	Filter            Filter `json:"filter,omitzero"`
}

// Alertmanager lists every instance of one Alertmanager cluster.
type Alertmanager struct {
	URLs []string `json:"urls"`
	// Labels are added to every alert.
	Labels map[string]string `json:"labels,omitempty"`
}

// Webhook is a Standard Webhooks endpoint.
type Webhook struct {
	URL           string      `json:"url"`
	SigningSecret string      `json:"signing_secret"`
	Mode          WebhookMode `json:"mode,omitempty"`
}

// WebhookMode says what a webhook receives.
type WebhookMode string

// The webhook modes.
const (
	WebhookIncidents WebhookMode = "incidents" // the default
	WebhookAlerts    WebhookMode = "alerts"
	WebhookWatchdog  WebhookMode = "watchdog"
)

// GetMode returns Mode or its default.
func (w *Webhook) GetMode() WebhookMode { return cmp.Or(w.Mode, WebhookIncidents) }

// Endpoint is one URL of a receiver. Each has its own delivery cursor and retries.
type Endpoint struct {
	Receiver
	// Key identifies the endpoint in cursors, logs and metrics. Unlike URL, it holds no credentials.
	Key string
	URL string
}

// ListEndpoints returns the endpoints of a valid configuration.
func (c *Config) ListEndpoints() []Endpoint {
	var endpoints []Endpoint
	for _, receiver := range c.Receivers {
		if receiver.Webhook != nil {
			endpoints = append(endpoints, Endpoint{receiver, receiver.Name + "/" + string(receiver.Webhook.GetMode()), receiver.Webhook.URL})
			continue
		}
		for index, address := range receiver.Alertmanager.URLs {
			endpoints = append(endpoints, Endpoint{receiver, receiver.Name + "/" + strconv.Itoa(index), address})
		}
	}
	return endpoints
}

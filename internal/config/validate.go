package config

import (
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"k8s.io/apimachinery/pkg/util/validation/field"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

const maxRatio = 1000

var identifierPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Validate returns an error that names every invalid field.
func (c *Config) Validate() error {
	var v validator
	for _, rule := range slices.Sorted(maps.Keys(c.Rules)) {
		v.checkRuleSetting(field.NewPath("rules").Key(string(rule)), rule, c.Rules[rule])
	}
	checkEach(field.NewPath("oversubscription"), c.Oversubscription, v.checkOversubscription)
	checkEach(field.NewPath("pinned_limits"), c.PinnedLimits, v.checkPinnedLimit)
	checkEach(field.NewPath("exceptions"), c.Exceptions, v.checkException)
	checkEach(field.NewPath("retired_clusters"), c.RetiredClusters, v.checkCluster)
	checkEach(field.NewPath("maintenance_windows"), c.MaintenanceWindows, v.checkMaintenanceWindow)
	checkEach(field.NewPath("receivers"), c.Receivers, v.checkReceiver)
	if c.ConsoleURL != "" {
		v.checkURL(field.NewPath("console_url"), c.ConsoleURL)
	}
	return v.errors.ToAggregate()
}

type validator struct {
	errors        field.ErrorList
	receiverNames []string
}

func checkEach[T any](path *field.Path, items []T, check func(*field.Path, T)) {
	for index, item := range items {
		check(path.Index(index), item)
	}
}

// checkChoice accepts an empty value.
func checkChoice[T ~string](v *validator, path *field.Path, value T, choices ...T) {
	if value != "" && !slices.Contains(choices, value) {
		v.errors = append(v.errors, field.NotSupported(path, value, choices))
	}
}

func (v *validator) requireThat(path *field.Path, isSatisfied bool, requirement string) {
	if !isSatisfied {
		v.errors = append(v.errors, field.Invalid(path, field.OmitValueType{}, requirement))
	}
}

func (v *validator) checkCluster(path *field.Path, cluster string) {
	v.requireThat(path, action.ValidateClusterName(cluster) == nil, "must be a cluster name without an epoch")
}

func (v *validator) checkOptionalCluster(parent *field.Path, cluster string) {
	if cluster != "" {
		v.checkCluster(parent.Child("cluster"), cluster)
	}
}

func (v *validator) checkIdentifier(path *field.Path, identifier string) {
	v.requireThat(path, identifierPattern.MatchString(identifier), "must match "+identifierPattern.String())
}

// checkURL keeps the address out of its error, because an address can hold credentials.
func (v *validator) checkURL(path *field.Path, address string) {
	parsed, err := url.Parse(address)
	v.requireThat(path, err == nil && parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https"), "must be an http or https URL")
}

func (v *validator) checkRuleSetting(path *field.Path, rule api.Rule, setting RuleSetting) {
	checkChoice(v, path, rule, api.Rules...)
	checkChoice(v, path.Child("severity"), setting.Severity, api.SeverityCritical, api.SeverityWarning)
	checkChoice(v, path.Child("mode"), setting.Mode, ModePage, ModeRecord, ModeOff)
}

func (v *validator) checkOversubscription(path *field.Path, item Oversubscription) {
	v.checkOptionalCluster(path, item.Cluster)
	v.requireThat(path.Child("resource"), item.Resource != "", "must be set")
	v.requireThat(path.Child("ratio"), item.Ratio > 0 && item.Ratio <= maxRatio, "must be above 0 and at most 1000")
}

func (v *validator) checkPinnedLimit(path *field.Path, pin PinnedLimit) {
	v.checkOptionalCluster(path, pin.Cluster)
	v.requireThat(path, (pin.Node == "") != (pin.Pool == ""), "must have exactly one of node and pool")
	v.requireThat(path.Child("device"), pin.Device == "" || pin.Pool != "", "needs pool")
	v.requireThat(path.Child("counter"), pin.Counter != "", "must be set")
	v.requireThat(path.Child("limit"), pin.Limit.Sign() >= 0, "must be set")
}

func (v *validator) checkException(path *field.Path, exception Exception) {
	v.checkOptionalCluster(path, exception.Cluster)
	v.requireThat(path.Child("rule"), exception.Rule != "", "must be set")
	checkChoice(v, path.Child("rule"), exception.Rule, api.Rules...)
	v.requireThat(path.Child("reason"), exception.Reason != "", "must be set")
	v.requireThat(path.Child("expires"), !exception.Expires.IsZero(), "must be set")
}

func (v *validator) checkMaintenanceWindow(path *field.Path, window MaintenanceWindow) {
	v.checkOptionalCluster(path, window.Cluster)
	checkEach(path.Child("rules"), window.Rules, func(path *field.Path, rule api.Rule) {
		checkChoice(v, path, rule, append(slices.Clone(api.Rules), api.IncidentClusterUnchecked)...)
	})
	v.requireThat(path.Child("start"), !window.Start.IsZero(), "must be set")
	v.requireThat(path.Child("end"), window.End.After(window.Start), "must be after start")
	v.requireThat(path.Child("reason"), window.Reason != "", "must be set")
}

func (v *validator) checkReceiver(path *field.Path, receiver Receiver) {
	v.checkIdentifier(path.Child("name"), receiver.Name)
	v.requireThat(path.Child("name"), !slices.Contains(v.receiverNames, receiver.Name), "must be unique")
	v.receiverNames = append(v.receiverNames, receiver.Name)
	v.requireThat(path, (receiver.Alertmanager == nil) != (receiver.Webhook == nil), "must have exactly one of alertmanager and webhook")
	if receiver.BearerTokenSecret != "" {
		v.checkIdentifier(path.Child("bearer_token_secret"), receiver.BearerTokenSecret)
	}
	if alertmanager := receiver.Alertmanager; alertmanager != nil {
		v.requireThat(path.Child("alertmanager", "urls"), len(alertmanager.URLs) > 0, "must list every instance")
		checkEach(path.Child("alertmanager", "urls"), alertmanager.URLs, v.checkURL)
		for name := range alertmanager.Labels {
			v.requireThat(path.Child("alertmanager", "labels").Key(name), model.LegacyValidation.IsValidLabelName(name), "must be a Prometheus label name")
		}
	}
	if webhook := receiver.Webhook; webhook != nil {
		v.checkURL(path.Child("webhook", "url"), webhook.URL)
		v.checkIdentifier(path.Child("webhook", "signing_secret"), webhook.SigningSecret)
		v.requireThat(path.Child("webhook", "signing_secret"), !strings.HasPrefix(webhook.SigningSecret, "whsec_"), "must name a file in the secrets directory, not hold the key")
		checkChoice(v, path.Child("webhook", "mode"), webhook.Mode, WebhookIncidents, WebhookAlerts, WebhookWatchdog)
	}
}

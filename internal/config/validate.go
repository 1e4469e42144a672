package config

import (
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"k8s.io/apimachinery/pkg/util/validation/field"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

const maxRatio = 1000

var identifierPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Validate returns an error that names every invalid field.
func (c *Config) Validate() error {
	v := validator{evaluation: &c.Evaluation, ruleNames: c.ListRuleNames()}
	v.checkOwnRules(field.NewPath("own_rules"))
	v.checkFleetLimits(field.NewPath("fleet_limits"))
	v.checkOwnCounters(field.NewPath("own_counters"), c.OwnCounters)
	for _, rule := range slices.Sorted(maps.Keys(c.Rules)) {
		v.checkRuleSetting(field.NewPath("rules").Key(escapeKey(string(rule))), rule, c.Rules[rule])
	}
	checkEach(field.NewPath("oversubscription"), c.Oversubscription, v.checkOversubscription)
	checkEach(field.NewPath("pinned_limits"), c.PinnedLimits, v.checkPinnedLimit)
	checkEach(field.NewPath("exceptions"), c.Exceptions, v.checkException)
	checkEach(field.NewPath("retired_clusters"), c.RetiredClusters, v.checkCluster)
	checkEach(field.NewPath("expected_clusters"), c.ExpectedClusters, func(path *field.Path, name string) {
		v.checkCluster(path, name)
		v.requireThat(path, !slices.Contains(c.RetiredClusters, name), "must not be in retired_clusters")
	})
	checkEach(field.NewPath("maintenance_windows"), c.MaintenanceWindows, v.checkMaintenanceWindow)
	checkEach(field.NewPath("receivers"), c.Receivers, v.checkReceiver)
	v.checkSharedURLs(c)
	v.checkArchive(field.NewPath("archive"), c.Archive)
	if c.ConsoleURL != "" {
		v.checkURL(field.NewPath("console_url"), c.ConsoleURL)
		v.requireThat(field.NewPath("console_url"), !strings.Contains(c.ConsoleURL, "#"), "must have no fragment (#), because each link appends one")
	}
	return v.errors.ToAggregate()
}

// escapeKey makes a mapping key safe to print in a field path.
func escapeKey(key string) string { return strings.Trim(strconv.Quote(key), `"`) }

type validator struct {
	evaluation    *Evaluation
	ruleNames     []api.Rule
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
		// A wildcard stands for characters that are valid in any position.
		v.checkCluster(parent.Child("cluster"), strings.ReplaceAll(cluster, "*", "x"))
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
	checkChoice(v, path, rule, v.ruleNames...)
	checkChoice(v, path.Child("severity"), setting.Severity, api.SeverityCritical, api.SeverityWarning)
	checkChoice(v, path.Child("mode"), setting.Mode, ModePage, ModeRecord, ModeOff)
	checkEach(path.Child("clusters"), setting.Clusters, func(path *field.Path, override ClusterMode) {
		v.requireThat(path, override.Cluster != "" && override.Mode != "", "must have cluster and mode")
		v.checkOptionalCluster(path, override.Cluster)
		checkChoice(v, path.Child("mode"), override.Mode, ModePage, ModeRecord, ModeOff)
	})
}

func (v *validator) checkOversubscription(path *field.Path, item Oversubscription) {
	v.checkOptionalCluster(path, item.Cluster)
	v.requireThat(path.Child("resource"), item.Resource != "", "must be set")
	v.requireThat(path.Child("resource"), !IsGlob(item.Resource), "must be one resource, without *")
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
	checkChoice(v, path.Child("rule"), exception.Rule, v.ruleNames...)
	if rule := rules.Find(exception.Rule); rule != nil {
		fields := rule.SubjectFields
		if own := v.evaluation.findOwnRule(rule.Name); own != nil {
			fields = own.listSubjectFields()
		}
		for index, pattern := range rules.ListSubjectFields(&exception.Subject) {
			name := rules.SubjectFieldNames[index]
			v.requireThat(path.Child("subject", name), *pattern == "" || slices.Contains(fields, name),
				"never matches: the subjects of "+string(rule.Name)+" have only "+strings.Join(fields, ", "))
		}
	}
	v.requireThat(path.Child("reason"), exception.Reason != "", "must be set")
	v.requireThat(path.Child("expires"), !exception.Expires.IsZero(), "must be set")
	v.checkTime(path.Child("expires"), exception.Expires)
}

// checkTime refuses what Go parses but cannot encode.
func (v *validator) checkTime(path *field.Path, at time.Time) {
	_, err := at.MarshalJSON()
	v.requireThat(path, err == nil, "must have a year from 0 to 9999 and an offset of less than 24 hours")
}

func (v *validator) checkMaintenanceWindow(path *field.Path, window MaintenanceWindow) {
	v.checkOptionalCluster(path, window.Cluster)
	checkEach(path.Child("rules"), window.Rules, v.checkIncidentRule)
	v.requireThat(path.Child("start"), !window.Start.IsZero(), "must be set")
	v.requireThat(path.Child("end"), window.End.After(window.Start), "must be after start")
	v.checkTime(path.Child("start"), window.Start)
	v.checkTime(path.Child("end"), window.End)
	v.requireThat(path.Child("reason"), window.Reason != "", "must be set")
}

func (v *validator) checkIncidentRule(path *field.Path, rule api.Rule) {
	checkChoice(v, path, rule, slices.Concat(v.ruleNames, api.IncidentRules)...)
}

func (v *validator) checkFilter(path *field.Path, filter Filter) {
	checkEach(path.Child("clusters"), filter.Clusters, func(path *field.Path, pattern string) { v.checkCluster(path, strings.ReplaceAll(pattern, "*", "x")) })
	checkEach(path.Child("rules"), filter.Rules, v.checkIncidentRule)
	checkChoice(v, path.Child("severity"), filter.Severity, api.SeverityCritical, api.SeverityWarning)
}

// checkSharedURLs keeps a filter from affecting another receiver: an incident records its delivery by URL.
func (v *validator) checkSharedURLs(c *Config) {
	if len(v.errors) > 0 {
		return
	}
	endpoints := slices.DeleteFunc(c.ListEndpoints(), func(endpoint Endpoint) bool {
		return endpoint.Webhook != nil && endpoint.Webhook.GetMode() != WebhookIncidents
	})
	for _, filtered := range endpoints {
		isShared := slices.ContainsFunc(endpoints, func(other Endpoint) bool { return other.URL == filtered.URL && other.Name != filtered.Name })
		v.requireThat(field.NewPath("receivers").Key(filtered.Name).Child("filter"), filtered.Filter.IsZero() || !isShared,
			"needs a URL that no other receiver of incidents has")
	}
}

func (v *validator) checkReceiver(path *field.Path, receiver Receiver) {
	v.checkIdentifier(path.Child("name"), receiver.Name)
	v.requireThat(path.Child("name"), !slices.Contains(v.receiverNames, receiver.Name), "must be unique")
	v.receiverNames = append(v.receiverNames, receiver.Name)
	v.requireThat(path, (receiver.Alertmanager == nil) != (receiver.Webhook == nil), "must have exactly one of alertmanager and webhook")
	v.checkFilter(path.Child("filter"), receiver.Filter)
	if receiver.BearerTokenSecret != "" {
		v.checkIdentifier(path.Child("bearer_token_secret"), receiver.BearerTokenSecret)
	}
	if alertmanager := receiver.Alertmanager; alertmanager != nil {
		v.requireThat(path.Child("alertmanager", "urls"), len(alertmanager.URLs) > 0, "must list every instance")
		checkEach(path.Child("alertmanager", "urls"), alertmanager.URLs, v.checkURL)
		for name := range alertmanager.Labels {
			v.requireThat(path.Child("alertmanager", "labels").Key(escapeKey(name)), model.LegacyValidation.IsValidLabelName(name), "must be a Prometheus label name")
		}
	}
	if webhook := receiver.Webhook; webhook != nil {
		v.checkURL(path.Child("webhook", "url"), webhook.URL)
		v.requireThat(path.Child("webhook", "signing_secret"), webhook.SigningSecret != "", "must name the file in the secrets directory that holds the signing key")
		if webhook.SigningSecret != "" {
			v.checkIdentifier(path.Child("webhook", "signing_secret"), webhook.SigningSecret)
		}
		v.requireThat(path.Child("webhook", "signing_secret"), !strings.HasPrefix(webhook.SigningSecret, "whsec_"), "must name a file in the secrets directory, not hold the key")
		v.requireThat(path.Child("filter"), receiver.Filter.IsZero() || webhook.Mode != WebhookWatchdog, "has no effect on a watchdog")
		checkChoice(v, path.Child("webhook", "mode"), webhook.Mode, WebhookIncidents, WebhookAlerts, WebhookWatchdog)
	}
}

package cluster

import (
	// Every node decodes every result, for which encoding/json takes three times as long (journal/alert-storms.md).
	"github.com/segmentio/encoding/json"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alertcodec"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// The markers that start the binary forms of Documents. JSON never starts with one.
const (
	compactMarker = 0
	// breachTenantsMarker starts the form of feature.BreachTenants.
	breachTenantsMarker = 1
)

// noField is passed to the binary coders, which ignore the names of fields.
var noField alertcodec.Field

func (d *Documents) encodeDocuments(version feature.Version) []byte {
	if !version.Has(feature.CompactResults) {
		return mustEncode(json.Marshal(d))
	}
	rest, restJSON := *d, ""
	rest.Alerts, rest.Activations, rest.Cleared, rest.FindingCounts, rest.HasFindingCounts = nil, nil, nil, nil, false
	if !rest.isEmpty() {
		restJSON = string(mustEncode(json.Marshal(new(rest))))
	}
	marker := byte(compactMarker)
	if version.Has(feature.BreachTenants) {
		marker = breachTenantsMarker
	}
	return alertcodec.AppendBinary([]byte{marker}, func(c alertcodec.Coder) { d.visit(c, marker, &restJSON) })
}

// decodeDocuments requires that data is not empty.
func (d *Documents) decodeDocuments(data []byte) error {
	if data[0] != compactMarker && data[0] != breachTenantsMarker {
		return json.Unmarshal(data, d)
	}
	var restJSON string
	if err := alertcodec.DecodeBinary(data[1:], func(c alertcodec.Coder) { d.visit(c, data[0], &restJSON) }); err != nil || restJSON == "" {
		return err
	}
	return json.Unmarshal([]byte(restJSON), d)
}

// visit visits the lists that a storm has in every result, and the JSON of the other fields.
func (d *Documents) visit(c alertcodec.Coder, marker byte, restJSON *string) {
	if marker == compactMarker {
		c = alertcodec.SkipOmittedTenants(c)
	}
	alertcodec.VisitList(c, &d.Alerts, alertcodec.VisitAlert)
	alertcodec.VisitList(c, &d.Activations, visitActivation)
	alertcodec.VisitList(c, &d.Cleared, visitCleared)
	c.VisitFlag(noField, &d.HasFindingCounts)
	alertcodec.VisitList(c, &d.FindingCounts, visitFindingCount)
	c.VisitText(noField, restJSON)
}

func visitActivation(c alertcodec.Coder, activation *ledger.Activation) {
	alertcodec.VisitInteger(c, noField, &activation.Version)
	c.VisitTime(noField, &activation.Time)
	c.VisitText(noField, (*string)(&activation.Cause))
	c.VisitText(noField, (*string)(&activation.Severity))
	alertcodec.VisitConditions(c, &activation.Evidence, &activation.OmittedEvidence, &activation.Tenants, &activation.HasCompleteLists)
}

func visitCleared(c alertcodec.Coder, cleared *ledger.Cleared) {
	alertcodec.VisitInteger(c, noField, &cleared.Version)
	c.VisitTime(noField, &cleared.Time)
	c.VisitText(noField, (*string)(&cleared.Key))
}

func visitFindingCount(c alertcodec.Coder, count *api.FindingCount) {
	c.VisitText(noField, (*string)(&count.Rule))
	c.VisitText(noField, (*string)(&count.Severity))
	alertcodec.VisitInteger(c, noField, &count.Count)
	alertcodec.VisitInteger(c, noField, &count.ExceptedCount)
	alertcodec.VisitInteger(c, noField, &count.UnsuppressedCount)
}

package incidents

import (
	"cmp"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
)

// The fields of these types have kept their names and meanings.
type (
	cursor   = incident.Cursor
	delivery = incident.Delivery
)

func (r *record) getDelivery(progress *cursor) delivery {
	delivered, isInherited := r.Inherited[progress.Destination]
	if !isInherited {
		delivered = delivery{Labels: progress.Labels, Generation: r.Generation}
	}
	delivered.HasOpening = delivered.HasOpening || !r.Muted && progress.IsAccepted(r.OpenedEvent)
	return delivered
}

// ApplyConfig creates the cursors of new endpoints and deletes those of removed ones.
func (t *Tracker) ApplyConfig(settings *config.Config) {
	cursors := map[string]*cursor{}
	for _, endpoint := range settings.ListEndpoints() {
		switch {
		case endpoint.Webhook == nil || endpoint.Webhook.GetMode() == config.WebhookIncidents:
			progress := cmp.Or(t.Cursors[endpoint.Key], &cursor{CreatedEvent: t.LastEvent})
			progress.Destination = incident.FormatDestination(endpoint.URL)
			if endpoint.Alertmanager != nil {
				progress.Labels = endpoint.Alertmanager.Labels
			}
			cursors[endpoint.Key] = progress
		case endpoint.Webhook.GetMode() == config.WebhookAlerts:
			cursors[endpoint.Key] = cmp.Or(t.Cursors[endpoint.Key], &cursor{Position: t.LastAlertSeq, CountsAlerts: true})
		}
	}
	t.Cursors = cursors
}

func (t *Tracker) isUndelivered(event uint64) bool {
	for _, progress := range t.Cursors {
		if !progress.CountsAlerts && event > progress.CreatedEvent && !progress.IsAccepted(event) {
			return true
		}
	}
	return false
}

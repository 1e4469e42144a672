package notify

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// EndLostPages ends, at every endpoint, the pages without a cluster that earlier instances of this cell have sent. It is for
// a cell that is about to leave its fleet, and has no open incident. None of those pages can open again, so no delay applies.
func (n *Notifier) EndLostPages(done func(error)) {
	cell := n.Cell.Status().Cell
	if cell == "" || !n.canDeliver() {
		done(errors.New("only a cell of a fleet that can deliver notifications ends the pages of its predecessor"))
		return
	}
	endpoints := n.Cell.Config().ListEndpoints()
	var failures []error
	pendingCount := len(endpoints) + 1
	finish := func(err error) {
		failures = append(failures, err)
		if pendingCount--; pendingCount == 0 {
			done(errors.Join(failures...))
		}
	}
	for _, endpoint := range endpoints {
		target := &poster{Notifier: n, endpoint: endpoint}
		finishEndpoint := func(err error) {
			if err != nil {
				err = fmt.Errorf("endpoint %s: %w", endpoint.Key, err)
			}
			finish(err)
		}
		switch {
		case endpoint.Webhook == nil:
			(&alertmanager{poster: target}).endLostPages(cell, finishEndpoint)
		case endpoint.Webhook.GetMode() == config.WebhookIncidents:
			(&webhook{poster: target}).endLostPages(cell, finishEndpoint)
		default:
			finish(nil)
		}
	}
	finish(nil)
}

func (w *webhook) endLostPages(cell string, done func(error)) {
	now, key := w.Cell.GetCellTime().UTC(), cellKeyPrefix+cell
	w.sendMessage(api.NotificationIncidentsReconciled, fmt.Sprintf("%s:%d", w.NodeName, now.UnixMilli()), now, api.NotificationData{
		Node: w.NodeName, Instance: w.formatInstance(), OpenedBefore: now, OwnedKeys: []string{key},
		Cell: cell, NodesWithoutQuorum: w.listNodesWithoutQuorum(),
		OpenIncidents: map[string][]string{key: append([]string{}, w.Tracker.ListPagedIDs(&w.endpoint, "")...)},
	}, done)
}

// endLostPages leaves the groups to the cells that have their members.
func (a *alertmanager) endLostPages(cell string, done func(error)) {
	query := url.Values{"filter": {`alertname=~"` + incidentAlertName + "|" + outageAlertName + `"`}}
	a.send(Request{URL: a.formatAlertsURL() + "?" + query.Encode()}, func(reply Reply) {
		var listed, orphans []postableAlert
		if reply.Err == nil {
			reply.Err = json.Unmarshal(reply.Body, &listed)
		}
		if reply.Err != nil {
			done(reply.Err)
			return
		}
		for _, alert := range listed {
			isIncident := alert.Labels["cluster"] == "" && alert.Annotations[cellLabel] == cell && alert.Annotations[memberCountAnnotation] == ""
			if isIncident || alert.Labels["alertname"] == outageAlertName && alert.Labels[cellLabel] == cell {
				orphans = append(orphans, resolveOrphan(alert, a.Cell.GetCellTime()))
			}
		}
		a.postAlerts(orphans, done)
	})
}

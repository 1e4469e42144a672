package notify

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// webhookConcurrency bounds the requests in flight for one lane.
const webhookConcurrency = 16

// webhook implements Standard Webhooks.
type webhook struct {
	*poster
	reconciliation reconciliation
}

func (w *webhook) isBusy() bool { return false }

func (w *webhook) getBatchLength(queue []item, laneRequestCount int) int {
	return min(len(queue), webhookConcurrency-laneRequestCount, 1)
}

func (w *webhook) sendItems(items []item, done func(error)) {
	if alert := items[0].alert; alert != nil {
		data := api.NotificationData{Alert: alert, URL: w.formatConsoleURL("alerts", alert.ID)}
		w.sendMessage(api.NotificationAlertRaised, alert.ID, alert.RaisedAt, data, done)
		return
	}
	subject := &items[0].event.Incident
	kind := api.NotificationIncidentOpened
	if subject.Resolution != "" {
		kind = api.NotificationIncidentResolved
	}
	data := api.NotificationData{Incident: subject, Instance: w.formatInstance(), URL: w.formatConsoleURL("incidents", subject.ID)}
	if subject.Cluster == "" {
		data.Cell = w.Cell.Status().Cell
	}
	w.sendMessage(kind, items[0].event.Key, cmp.Or(subject.ResolvedAt, subject.OpenedAt), data, done)
}

func (w *webhook) sendRefresh(done func(error)) {
	switch w.endpoint.Webhook.GetMode() {
	case config.WebhookWatchdog:
		w.sendNodeMessage(api.NotificationWatchdog, w.Cell.GetCellTime().UTC(), nil, done)
	case config.WebhookIncidents:
		w.reconcileIncidents(done)
	default:
		done(nil)
	}
}

// sendOutage skips a watchdog, for which any request means that the cell works.
func (w *webhook) sendOutage(reported outage, done func(error)) {
	switch {
	case w.endpoint.Webhook.GetMode() == config.WebhookWatchdog || reported.start.IsZero():
		done(nil)
	case reported.isEnded:
		w.sendNodeMessage(api.NotificationQuorumRestored, reported.start, nil, done)
	default:
		w.sendNodeMessage(api.NotificationQuorumLost, reported.start, reported.waits, done)
	}
}

func (w *webhook) sendNodeMessage(kind api.NotificationType, at time.Time, waits []api.Wait, done func(error)) {
	data := api.NotificationData{Node: w.NodeName, Cell: w.Cell.Status().Cell, Waits: waits}
	w.sendMessage(kind, fmt.Sprintf("%s:%d", w.NodeName, at.UnixMilli()), at, data, done)
}

// sendMessage derives the message's ID from key, so that it is the same on every node and at every attempt.
func (w *webhook) sendMessage(kind api.NotificationType, key string, at time.Time, data api.NotificationData, done func(error)) {
	_, event, _ := strings.Cut(string(kind), ".")
	// Standard Webhooks joins ID, timestamp and body with dots, so an ID has none.
	id := strings.ReplaceAll(key, ".", "%2E") + ":" + event
	body := encodeJSON(api.Notification{Type: kind, Timestamp: at, Data: data})
	w.send(Request{URL: w.endpoint.URL, Body: body, MessageID: id}, func(reply Reply) {
		if reply.isWithoutEffect() {
			reply.Err = fmt.Errorf("%w: %w", errWithoutEffect, reply.Err)
		}
		done(reply.Err)
	})
}

// errWithoutEffect marks the error of a request that cannot reach the receiver later.
var errWithoutEffect = errors.New("the request has ended")

// isWithoutEffect is false for the statuses with which a proxy reports that the receiver has not answered.
func (r *Reply) isWithoutEffect() bool {
	if failure, isNetworkError := errors.AsType[*net.OpError](r.Err); isNetworkError {
		return failure.Op == "dial"
	}
	return errors.Is(r.Err, errRefused) && r.StatusCode != http.StatusBadGateway && r.StatusCode != http.StatusGatewayTimeout
}

// encodeJSON encodes values that were decoded from JSON or made from the cell's time, which cannot fail.
func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

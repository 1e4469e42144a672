package notify

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// webhookConcurrency bounds the requests in flight for one window.
const webhookConcurrency = 16

// webhook implements Standard Webhooks.
type webhook struct {
	poster
	// acceptedOutageStart identifies the last outage whose start was accepted.
	acceptedOutageStart time.Time
}

// message is one request. Its id is the same on every node and at every attempt.
type message struct {
	id string
	api.Notification
}

// newMessage derives the ID from key. Standard Webhooks joins ID, timestamp and body with dots, so an ID has none.
func newMessage(kind api.NotificationType, key string, at time.Time, data api.NotificationData) message {
	_, event, _ := strings.Cut(string(kind), ".")
	return message{strings.ReplaceAll(key, ".", "%2E") + ":" + event, api.Notification{Type: kind, Timestamp: at, Data: data}}
}

// queuedMessage is a message with its position in the cursor.
type queuedMessage struct {
	message
	position uint64
}

func (w *webhook) deliverWindow(ctx context.Context, positions []uint64) (accepted []uint64, err error) {
	var sequences map[string][]queuedMessage
	var deferred []uint64
	if w.endpoint.Webhook.GetMode() != config.WebhookAlerts {
		sequences, deferred = w.listEventSequences(positions)
	} else if sequences, err = w.listAlertSequences(positions); err != nil {
		return nil, err
	}
	failed, err := w.sendSequences(ctx, sequences)
	return excludePositions(positions, append(failed, deferred...)), err
}

// readAlerts reads each run of consecutive positions with one query.
func (w *webhook) readAlerts(positions []uint64) (alerts []api.Alert, err error) {
	start := 0
	for index, position := range positions {
		if index+1 < len(positions) && positions[index+1] == position+1 {
			continue
		}
		run, err := w.notifier.Cell.ReadAlerts(positions[start]-1, position)
		if err != nil {
			return nil, err
		}
		alerts, start = append(alerts, run...), index+1
	}
	return alerts, nil
}

func (w *webhook) listAlertSequences(positions []uint64) (map[string][]queuedMessage, error) {
	alerts, err := w.readAlerts(positions)
	settings := w.notifier.Cell.Config()
	sequences := map[string][]queuedMessage{}
	for _, alert := range alerts {
		isDelivered := func(rule api.Rule) bool {
			return settings.IsPaged(rule) && !settings.IsMuted(alert.Cluster, rule, alert.RaisedAt)
		}
		if slices.ContainsFunc(alert.Rules, isDelivered) {
			data := api.NotificationData{Alert: &alert, URL: w.notifier.formatAlertURL(alert.ID)}
			sequences[alert.ID] = []queuedMessage{{newMessage(api.NotificationAlertRaised, alert.ID, alert.RaisedAt, data), alert.Seq}}
		}
	}
	return sequences, err
}

func (w *webhook) listEventSequences(positions []uint64) (sequences map[string][]queuedMessage, deferred []uint64) {
	events, deferred := w.notifier.Tracker.ListEvents(w.endpoint.Key, positions)
	sequences = map[string][]queuedMessage{}
	for _, event := range events {
		subject := &event.Incident
		kind := api.NotificationIncidentOpened
		if subject.Resolution != "" {
			kind = api.NotificationIncidentResolved
		}
		data := api.NotificationData{Incident: subject, URL: w.notifier.formatAlertURL(subject.FirstAlertID)}
		key := subject.ID
		if event.Generation > 0 {
			key = fmt.Sprintf("%s:%d", key, event.Generation)
		}
		next := newMessage(kind, key, cmp.Or(subject.ResolvedAt, subject.OpenedAt), data)
		sequences[subject.ID] = append(sequences[subject.ID], queuedMessage{next, event.Position})
	}
	return sequences, deferred
}

// sendSequences sends the sequences concurrently, and the messages of each in order until one fails. It returns the
// positions that were not accepted.
func (w *webhook) sendSequences(ctx context.Context, sequences map[string][]queuedMessage) (failed []uint64, err error) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(webhookConcurrency)
	for _, sequence := range sequences {
		group.Go(func() (err error) {
			for _, next := range sequence {
				if err == nil {
					err = w.sendMessage(ctx, next.message)
				}
				if err != nil {
					mutex.Lock()
					failed = append(failed, next.position)
					mutex.Unlock()
				}
			}
			return err
		})
	}
	err = group.Wait()
	return failed, err
}

func (w *webhook) sendRefresh(ctx context.Context) error {
	if w.endpoint.Webhook.GetMode() != config.WebhookWatchdog {
		return nil
	}
	return w.sendNodeMessage(ctx, api.NotificationWatchdog, time.Now().UTC())
}

// sendOutage skips a watchdog, for which any request means that the cell works.
func (w *webhook) sendOutage(ctx context.Context, reported outage) error {
	switch {
	case w.endpoint.Webhook.GetMode() == config.WebhookWatchdog || reported.start.IsZero():
		return nil
	case reported.isEnded:
		return w.sendNodeMessage(ctx, api.NotificationQuorumRestored, reported.start)
	case reported.start.Equal(w.acceptedOutageStart):
		return nil
	}
	err := w.sendNodeMessage(ctx, api.NotificationQuorumLost, reported.start)
	if err == nil {
		w.acceptedOutageStart = reported.start
	}
	return err
}

func (w *webhook) sendNodeMessage(ctx context.Context, kind api.NotificationType, at time.Time) error {
	node := w.notifier.NodeName
	return w.sendMessage(ctx, newMessage(kind, fmt.Sprintf("%s:%d", node, at.UnixMilli()), at, api.NotificationData{Node: node}))
}

func (w *webhook) sendMessage(ctx context.Context, sent message) error {
	signer, err := w.notifier.loadSigner(w.endpoint.Webhook)
	if err != nil {
		w.notifier.countRequest(w.endpoint.Key, err)
		return err
	}
	body, err := json.Marshal(sent.Notification)
	if err != nil {
		return err
	}
	now := time.Now()
	signature, err := signer.Sign(sent.id, now, body)
	if err != nil {
		return err
	}
	header := http.Header{}
	header.Set(standardwebhooks.HeaderWebhookID, sent.id)
	header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	return w.postJSON(ctx, w.endpoint.URL, header, body)
}

func (n *Notifier) loadSigner(settings *config.Webhook) (*standardwebhooks.Webhook, error) {
	key, err := n.readSecret(settings.SigningSecret)
	if err != nil {
		return nil, err
	}
	signer, err := standardwebhooks.NewWebhook(key)
	if err != nil {
		return nil, fmt.Errorf("secret %q is not whsec_ followed by a key in base64", settings.SigningSecret)
	}
	return signer, nil
}

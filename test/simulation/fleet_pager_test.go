package simulation

import (
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/notify"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

// pager is the webhook of a fleet. It deduplicates and reconciles as docs/concepts/notifications.md describes.
type pager struct {
	t              *testing.T
	world          *simulated.World
	logger         *slog.Logger
	seenMessageIDs map[string]bool
	openPages      map[string]api.NotificationData
	// openingIDs has the webhook-id of the last opening of each incident.
	openingIDs map[string]string
	// earlierMessageIDs is seenMessageIDs as of a replacement whose clocks, or whose predecessor's, can be wrong.
	earlierMessageIDs map[string]bool
}

func (p *pager) receiveMessage(request notify.Request) {
	var received api.Notification
	require.NoError(p.t, json.Unmarshal(request.Body, &received))
	p.logger.Debug("the webhook has a message", "id", request.MessageID, "open_incidents", received.Data.OpenIncidents)
	switch {
	case p.seenMessageIDs[request.MessageID]:
	case received.Type == api.NotificationIncidentOpened:
		p.openPages[received.Data.Incident.ID], p.openingIDs[received.Data.Incident.ID] = received.Data, request.MessageID
	case received.Type == api.NotificationIncidentResolved:
		delete(p.openPages, received.Data.Incident.ID)
	case received.Type == api.NotificationIncidentsReconciled:
		maps.DeleteFunc(p.openPages, func(id string, page api.NotificationData) bool {
			key, _ := action.SplitEpoch(page.Incident.Cluster)
			if key == "" {
				key = "cell:" + page.Cell
			}
			openIDs, isListed := received.Data.OpenIncidents[key]
			isEarlier := page.Incident.OpenedAt.Before(received.Data.OpenedBefore)
			if slices.Contains(received.Data.OwnedKeys, key) {
				isEarlier = isEarlier || page.Instance != received.Data.Instance
			} else {
				// As a known issue, a real webhook keeps such a page if its time is ahead of the replacement's clock.
				isEarlier = isEarlier || p.earlierMessageIDs[p.openingIDs[id]]
			}
			return isListed && !slices.Contains(openIDs, id) && isEarlier
		})
	}
	p.seenMessageIDs[request.MessageID] = true
}

// pagerLink is the notify.Transport of one node. That of a replaced instance reaches nobody.
type pagerLink struct {
	*pager
	isReplaced func() bool
}

func (l pagerLink) Send(request notify.Request, done func(notify.Reply)) {
	if !l.isReplaced() {
		l.receiveMessage(request)
	}
	l.world.Schedule(0, func() { done(notify.Reply{StatusCode: http.StatusOK}) })
}

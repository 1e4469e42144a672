package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// Incidents returns the open incidents of cluster, or of the cell if it is empty, newest first. If
// includeResolved is set, the most recently resolved ones follow.
func (c *Client) Incidents(ctx context.Context, cluster string, includeResolved bool) ([]api.Incident, error) {
	return c.FindIncidents(ctx, api.IncidentFilter{Cluster: cluster}, includeResolved)
}

// FindIncidents is Incidents with a filter.
func (c *Client) FindIncidents(ctx context.Context, filter api.IncidentFilter, includeResolved bool) ([]api.Incident, error) {
	parameters := encodeIncidentFilter(filter)
	parameters.Set("resolved", strconv.FormatBool(includeResolved))
	var incidents []api.Incident
	err := scanLines(ctx, c, filter.Cluster, newQuery("/v1/incidents", parameters), appendTo(&incidents))
	return incidents, err
}

func encodeIncidentFilter(filter api.IncidentFilter) url.Values {
	return url.Values{"cluster": {filter.Cluster}, "tenant": {filter.Tenant}, "node": {filter.Node}, "rule": {string(filter.Rule)}}
}

// Incident returns an open or recently resolved incident. GetStatusCode is 404 if there is none.
func (c *Client) Incident(ctx context.Context, id string) (found api.Incident, err error) {
	cluster, _, _ := strings.Cut(id, ":")
	err = c.fetchDocument(ctx, cluster, newIncidentQuery(id), &found)
	if isUnknownGroup(id, err) {
		_, err = c.findGroup(ctx, id, &found, err)
	}
	return found, err
}

func newIncidentQuery(id string) *request { return newQuery("/v1/incidents/"+url.PathEscape(id), nil) }

func isUnknownGroup(id string, err error) bool {
	return strings.Contains(id, ":group") && GetStatusCode(err) == http.StatusNotFound
}

// findGroup asks every cell for the group id, which stays in its cell when the cluster in its ID moves. If each cell
// answers that it has none, the error is notFound.
func (c *Client) findGroup(ctx context.Context, id string, found *api.Incident, notFound error) (*nodePool, error) {
	cellMap, err := c.CellMap(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the cells that may have the group %s: %w", id, err)
	}
	var firstFailure error
	for _, cell := range cellMap.Cells {
		r := newIncidentQuery(id)
		c.mutex.Lock()
		r.pool = c.cellPools[cell.Name]
		c.mutex.Unlock()
		if r.pool == nil {
			continue
		}
		err := c.fetchDocument(ctx, "", r, found)
		if err == nil {
			return r.pool, nil
		}
		if firstFailure == nil && GetStatusCode(err) != http.StatusNotFound && findRedirect(err) == nil {
			firstFailure = fmt.Errorf("ask cell %s for the group %s: %w", cell.Name, id, err)
		}
	}
	return nil, cmp.Or(firstFailure, notFound)
}

// AcknowledgeIncident records that the token's owner works on an open incident.
func (c *Client) AcknowledgeIncident(ctx context.Context, id, comment string) (api.Incident, error) {
	return c.changeIncident(ctx, id, "acknowledge", comment)
}

// CloseIncident resolves an incident whether or not its conditions stand.
func (c *Client) CloseIncident(ctx context.Context, id, comment string) (api.Incident, error) {
	return c.changeIncident(ctx, id, "close", comment)
}

func (c *Client) changeIncident(ctx context.Context, id, change, comment string) (changed api.Incident, err error) {
	cluster, _, _ := strings.Cut(id, ":")
	writeChange := func(pool *nodePool) error {
		r := newWrite(http.MethodPost, "/v1/incidents/"+url.PathEscape(id)+"/"+change)
		r.pool = pool
		return c.writeAtCurrentRevision(ctx, cluster, r, api.IncidentChange{Comment: comment}, &changed)
	}
	if err = writeChange(nil); isUnknownGroup(id, err) {
		var pool *nodePool
		if pool, err = c.findGroup(ctx, id, new(api.Incident), err); err == nil {
			err = writeChange(pool)
		}
	}
	return changed, err
}

// Silences returns the silences that are in force in the cell at Options.Servers, and the ended ones if includeEnded is set.
func (c *Client) Silences(ctx context.Context, includeEnded bool) ([]api.Silence, error) {
	var silences []api.Silence
	err := scanLines(ctx, c, "", newQuery("/v1/silences", url.Values{"ended": {strconv.FormatBool(includeEnded)}}), appendTo(&silences))
	return silences, err
}

// AddSilence creates a silence in the cell that owns its cluster, or else in the one at Options.Servers.
func (c *Client) AddSilence(ctx context.Context, requested api.SilenceRequest) (created api.Silence, err error) {
	const idLength = 12
	r := newWrite(http.MethodPut, "/v1/silences/"+strings.ToLower(rand.Text()[:idLength]))
	err = c.writeAtCurrentRevision(ctx, requested.Cluster, r, requested, &created)
	return created, err
}

// ExpireSilence ends a silence of the cell at Options.Servers.
func (c *Client) ExpireSilence(ctx context.Context, id string) (ended api.Silence, err error) {
	err = c.writeAtCurrentRevision(ctx, "", newWrite(http.MethodDelete, "/v1/silences/"+url.PathEscape(id)), nil, &ended)
	return ended, err
}

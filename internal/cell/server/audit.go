package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// maxAuditReportBytes holds api.MaxAuditItems writes whose every byte is escaped.
const maxAuditReportBytes = 1 << 20

// maxAuditReceptionAge keeps an age within a time.Duration.
const maxAuditReceptionAge = 100 * 365 * 24 * time.Hour

func (s *Server) postAuditReport(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("cluster")
	if err := action.ValidateClusterName(name); err != nil {
		return newHTTPError(http.StatusBadRequest, "cluster: %w", err)
	}
	if err := checkClusterAccess(r, name); err != nil {
		return err
	}
	var report api.AuditReport
	if err := readLimitedJSON(w, r, maxAuditReportBytes, &report); err != nil {
		return err
	}
	if err := validateAuditReport(&report); err != nil {
		return err
	}
	if _, err := s.admitClusters(r.Context(), []string{name}); err != nil {
		return err
	}
	status := s.reader.GetStatus()
	newest := status.IndexNewestEpochs()[name]
	update := incident.AuditUpdate{Cluster: name, Writes: report.Writes}
	if report.IsReceiving {
		update.ReceivedAt = s.node.GetCellTime().UTC()
	}
	acceptsReceiver := feature.Version(max(status.FeatureVersion, feature.Release020)).Has(feature.AuditReceivers)
	if report.Receiver != nil && !acceptsReceiver {
		return newHTTPError(http.StatusBadRequest, "receiver needs feature version %d, which is active only once every node is upgraded", feature.AuditReceivers)
	}
	if report.Receiver != nil {
		update.Receiver = &incident.AuditReceiverUpdate{AuditReceiverState: *report.Receiver, At: s.node.GetCellTime().UTC()}
	}
	var err error
	if update.Deletions, err = s.listAlertedDeletions(&newest, report.Deletions); err != nil {
		return err
	}
	if report.IsReceiving || report.Receiver != nil || len(update.Writes)+len(update.Deletions) > 0 {
		ctx, cancel := context.WithTimeout(r.Context(), commitTimeout)
		defer cancel()
		if err := incident.ProposeAuditUpdate(ctx, s.node, &update); err != nil {
			return newHTTPError(http.StatusServiceUnavailable, "store the audit report: %w", err)
		}
	}
	return writeJSON(w, api.AuditReply{CheckedVersion: newest.CheckedVersion, AcceptsReceiver: acceptsReceiver})
}

func validateAuditReport(report *api.AuditReport) error {
	if count := len(report.Writes) + len(report.Deletions); count > api.MaxAuditItems {
		return newHTTPError(http.StatusRequestEntityTooLarge, "the report has %d writes and deletions; the limit is %d", count, api.MaxAuditItems)
	}
	isInvalid := func(text string) bool { return text == "" || len(text) > api.MaxAuditTextBytes }
	if state := report.Receiver; state != nil {
		run := cmp.Or(state.Reception, &api.AuditReception{})
		if isInvalid(state.ID) || min(state.PendingCount, state.DroppedCount) < 0 || state.PendingCount > math.MaxInt32 ||
			run.EndAgeMilliseconds < 0 || run.StartAgeMilliseconds < run.EndAgeMilliseconds || run.StartAgeMilliseconds > maxAuditReceptionAge.Milliseconds() {
			return newHTTPError(http.StatusBadRequest, "receiver: expected an id of 1 to %d bytes, counts from 0, and 0 <= end_age_ms <= start_age_ms <= %d",
				api.MaxAuditTextBytes, maxAuditReceptionAge.Milliseconds())
		}
	}
	for index, write := range report.Writes {
		required := []string{write.ID, write.User, write.Tenant, write.Namespace, write.Request}
		if write.Time.IsZero() || len(write.Owner) > api.MaxAuditTextBytes || slices.ContainsFunc(required, isInvalid) {
			return newHTTPError(http.StatusBadRequest, "writes[%d]: every field but owner must be set, and none may exceed %d bytes", index, api.MaxAuditTextBytes)
		}
		// Go parses times that it cannot encode. The command has this one as it is, and the incidents store it in UTC.
		if _, err := json.Marshal([]time.Time{write.Time, write.Time.UTC()}); err != nil {
			return newHTTPError(http.StatusBadRequest, "writes[%d].time: %w", index, err)
		}
	}
	for index, deletion := range report.Deletions {
		if deletion.Version < 1 || isInvalid(deletion.User) {
			return newHTTPError(http.StatusBadRequest, "deletions[%d]: expected a version from 1 and a user of 1 to %d bytes", index, api.MaxAuditTextBytes)
		}
	}
	return nil
}

// listAlertedDeletions returns those of deletions that are checked, and that raised an alert without an actor.
func (s *Server) listAlertedDeletions(epoch *api.ClusterStatus, deletions []api.AuditedVersion) (alerted []incident.AlertedDeletion, err error) {
	store, err := s.node.Verdicts()
	if err != nil {
		return nil, err
	}
	for _, deletion := range deletions {
		if deletion.Version > epoch.CheckedVersion {
			continue
		}
		var alert api.Alert
		line, err := store.FindAlert(epoch.Cluster, deletion.Version)
		if errors.Is(err, verdict.ErrNotFound) || errors.Is(err, verdict.ErrExpired) {
			continue
		}
		if err == nil {
			err = json.Unmarshal(line, &alert)
		}
		if err != nil {
			return nil, err
		}
		found := incident.AlertedDeletion{AuditedDeletion: api.AuditedDeletion{AlertID: alert.ID, User: deletion.User}}
		for _, evidence := range alert.Evidence {
			found.Conditions = append(found.Conditions, evidence.Condition)
		}
		if alert.Actor == "" && alert.Kind != action.KindSnapshot.String() {
			alerted = append(alerted, found)
		}
	}
	return alerted, nil
}

// Package audit receives the API server's audit webhook, and tells the cell who wrote across tenants and whose
// deletions raised alerts. It shares nothing with the agent's actions, so it delays no verdict, and a standby runs it too.
package audit

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/wait"
	auditv1 "k8s.io/apiserver/pkg/apis/audit/v1"
	"k8s.io/client-go/metadata"
	"k8s.io/client-go/metadata/metadatainformer"
	"k8s.io/client-go/tools/cache"
	"k8s.io/utils/lru"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/security"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	// maxConcurrentBatches bounds the memory. The API server retries a batch that is refused.
	maxConcurrentBatches = 4
	// RequestTimeout is below the 30 s after which the API server gives up a request.
	RequestTimeout = 25 * time.Second
	reportInterval = 250 * time.Millisecond
	stopTimeout    = 2 * time.Second
	// livenessInterval bounds the commits in the cell that only say that the stream delivers.
	livenessInterval = 20 * time.Second
)

// Cell is the part of *client.Client that a Receiver uses.
type Cell interface {
	SendAuditReport(ctx context.Context, cluster string, report api.AuditReport) (api.AuditReply, error)
}

// Options configures a Receiver.
type Options struct {
	Cluster    string
	Cell       Cell
	Client     metadata.Interface
	Mapping    adapters.Options
	Identities Identities
	// TokenPath names the file with the bearer token of the API server. It is read for each request.
	TokenPath string
	Logger    *slog.Logger
}

// Receiver is the http.Handler of the webhook. It acknowledges a batch once the cell has stored its foreign writes.
type Receiver struct {
	*prometheus.CounterVec
	options      Options
	owners       *ownerHistory
	deletions    *deletionJoin
	backlog      writeBacklog
	suspects     suspectBacklog
	excused      excusedWrites
	batchSlots   chan struct{}
	hasSynced    atomic.Bool
	errorWarning rate.Sometimes

	id        string
	reception reception
	// isStateAccepted is api.AuditReply.AcceptsReceiver.
	isStateAccepted atomic.Bool
	// Only Run uses the rest. The cell got reportedState, and a reception from reportedStartTime, at stateReportedAt.
	// reportedAt is the last batch that api.AuditReport.IsReceiving has announced.
	reportedState                                  api.AuditReceiverState
	reportedStartTime, stateReportedAt, reportedAt time.Time
}

// NewReceiver returns a receiver that refuses every batch until Run has read the namespaces.
func NewReceiver(options Options) *Receiver {
	return &Receiver{
		CounterVec: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "plimsoll_agent_audit_events_total", Help: "Audit events that the agent has received, by result: checked, foreign or expired.",
		}, []string{"result"}),
		options:      options,
		id:           rand.Text(),
		owners:       &ownerHistory{options: options.Mapping, periods: map[string][]ownership{}},
		deletions:    &deletionJoin{halves: lru.New(maxPendingDeletions)},
		backlog:      writeBacklog{writes: map[string]api.ForeignWrite{}},
		suspects:     suspectBacklog{events: map[string]*auditv1.Event{}},
		excused:      excusedWrites{events: map[writerKey]*auditv1.Event{}},
		batchSlots:   make(chan struct{}, maxConcurrentBatches),
		errorWarning: rate.Sometimes{Interval: time.Minute},
	}
}

// Run watches the cluster and reports to the cell until ctx ends.
func (r *Receiver) Run(ctx context.Context) {
	factory := metadatainformer.NewSharedInformerFactory(r.options.Client, 0)
	defer factory.Shutdown()
	for _, kind := range deletionKinds {
		if kind != commit.Namespaces {
			r.registerKind(factory.ForResource(kind.Resource).Informer(), kind)
		}
	}
	namespaces := newNamespaceInformer(r.options.Client)
	namespacesSynced := r.registerKind(namespaces, commit.Namespaces).HasSynced
	var group wait.Group
	defer group.Wait()
	group.StartWithContext(ctx, namespaces.RunWithContext)
	factory.Start(ctx.Done())
	r.hasSynced.Store(cache.WaitForCacheSync(ctx.Done(), namespacesSynced))
	go wait.Until(func() {
		r.owners.removeExpired(time.Now())
		r.excused.removeExpired()
	}, time.Minute, ctx.Done())
	wait.UntilWithContext(ctx, func(ctx context.Context) { r.logError(r.sendPending(ctx)) }, reportInterval)
}

// Stop tells the cell that the receiver has ended, and whether writes end with it. It follows Run and the last batch.
func (r *Receiver) Stop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	r.logError(errors.Join(r.sendWrites(ctx, r.backlog.listWrites()), r.sendState(ctx, true)))
}

// registerKind needs an informer that has not started, so that none of its calls can fail.
func (r *Receiver) registerKind(informer cache.SharedIndexInformer, kind *commit.Kind) cache.ResourceEventHandlerRegistration {
	handler := cache.ResourceEventHandlerFuncs{DeleteFunc: func(object any) {
		if name, err := cache.DeletionHandlingObjectToName(object); err == nil && kind == commit.Namespaces {
			r.owners.recordDeletion(name.Name, time.Now())
		}
		// A deletion that the watch has missed comes as a tombstone, without its version.
		if deleted, isWatched := object.(*metav1.PartialObjectMetadata); isWatched {
			version, _ := commit.ParseRevision(deleted.ResourceVersion)
			r.deletions.addHalf(deleted.UID, api.AuditedVersion{Version: version})
		}
	}}
	if kind == commit.Namespaces {
		handler.AddFunc = func(object any) { r.recordNamespace(object.(*metav1.PartialObjectMetadata), time.Now()) }
		handler.UpdateFunc = func(_, object any) { handler.AddFunc(object) }
	} else {
		_ = informer.SetTransform(func(object any) (any, error) {
			full := object.(*metav1.PartialObjectMetadata)
			full.ObjectMeta = metav1.ObjectMeta{Namespace: full.Namespace, Name: full.Name, UID: full.UID, ResourceVersion: full.ResourceVersion}
			return full, nil
		})
		// The agent's coverage already names a kind that is not served or not permitted.
		_ = informer.SetWatchErrorHandler(func(*cache.Reflector, error) {})
	}
	registration, _ := informer.AddEventHandler(handler)
	return registration
}

// recordNamespace has the writes that a former owner of namespace may have excused checked again.
func (r *Receiver) recordNamespace(namespace *metav1.PartialObjectMetadata, now time.Time) {
	if changedAt := r.owners.recordNamespace(namespace, now); !changedAt.IsZero() {
		for _, event := range r.excused.takeWrites(namespace.Name, changedAt) {
			r.suspects.addEvent(event)
		}
	}
}

// sendPending sends both backlogs, the complete deletions, and that the stream delivers.
func (r *Receiver) sendPending(ctx context.Context) error {
	if err := r.sendWrites(ctx, r.backlog.listWrites()); err != nil {
		return err
	}
	// The cell learns of a held write before its check, which can take RequestTimeout.
	if err := r.sendState(ctx, false); err != nil {
		return err
	}
	if _, err := r.checkWrites(ctx, r.suspects.listEvents()); err != nil {
		return err
	}
	for {
		_, receivedAt := r.reception.getTimes()
		report := api.AuditReport{
			IsReceiving: !r.isStateAccepted.Load() && receivedAt.Sub(r.reportedAt) >= livenessInterval && time.Since(receivedAt) < livenessInterval,
			Deletions:   r.deletions.listComplete(),
		}
		if !report.IsReceiving && len(report.Deletions) == 0 {
			return nil
		}
		reply, err := r.sendReport(ctx, report)
		if err != nil {
			return err
		}
		if report.IsReceiving {
			r.reportedAt = receivedAt
		}
		if isConfirmed := r.deletions.removeConfirmed(report.Deletions, reply.CheckedVersion); !isConfirmed {
			return nil
		}
	}
}

func (r *Receiver) logError(err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		r.errorWarning.Do(func() { r.options.Logger.Warn("cannot process the audit stream", "error", err) })
	}
}

// FormatStatus implements agent.Component.
func (r *Receiver) FormatStatus() string {
	_, receivedAt := r.reception.getTimes()
	if receivedAt.IsZero() {
		return "audit stream: no event yet\n"
	}
	return fmt.Sprintf("audit stream: last event %s ago\n", time.Since(receivedAt).Round(time.Second))
}

func (r *Receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if code, err := r.receiveBatch(request); err != nil {
		r.logError(err)
		http.Error(w, err.Error(), code)
	}
}

// receiveBatch returns the status code for its error.
func (r *Receiver) receiveBatch(request *http.Request) (int, error) {
	token, err := security.ReadSecretFile(r.options.TokenPath)
	if err != nil {
		r.logError(err)
		return http.StatusInternalServerError, errors.New("the agent cannot read its audit token")
	}
	if presented, _ := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer "); subtle.ConstantTimeCompare([]byte(presented), []byte(token)) != 1 {
		return http.StatusUnauthorized, errors.New("the request lacks the bearer token of --audit-token-file")
	}
	if !r.hasSynced.Load() {
		return http.StatusServiceUnavailable, errors.New("the agent has not read the namespaces yet")
	}
	ctx, cancel := context.WithTimeout(request.Context(), RequestTimeout)
	defer cancel()
	select {
	case r.batchSlots <- struct{}{}:
		defer func() { <-r.batchSlots }()
	case <-ctx.Done():
		return http.StatusServiceUnavailable, fmt.Errorf("%d earlier batches are still being processed", maxConcurrentBatches)
	}
	var batch eventBatch
	droppedCount, readError := readBatch(request.Body, func(event *auditv1.Event) { r.addEvent(&batch, event) })
	// The API server repeats no batch after status 400, so the events that were read count, and the others are a loss.
	r.suspects.droppedCount.Add(int64(droppedCount))
	if err := r.processBatch(ctx, batch); err != nil {
		return http.StatusServiceUnavailable, err
	}
	if droppedCount > 0 && readError == nil {
		r.logError(fmt.Errorf("%d audit events are malformed or exceed %d MiB, and are not checked", droppedCount, maxEventBytes>>20))
	}
	return http.StatusBadRequest, readError
}

func (r *Receiver) processBatch(ctx context.Context, batch eventBatch) error {
	foreignCount, err := r.checkWrites(ctx, batch.writes)
	// A stream whose events have all expired checks nothing, so it must read as an outage. A batch that is refused
	// counts only where the cell also learns of the writes that are held.
	if batch.expiredCount < batch.eventCount && (err == nil || r.isStateAccepted.Load()) {
		r.reception.recordBatch(time.Now())
	}
	if err != nil {
		return err
	}
	r.WithLabelValues("expired").Add(float64(batch.expiredCount))
	r.WithLabelValues("foreign").Add(float64(foreignCount))
	r.WithLabelValues("checked").Add(float64(batch.eventCount - batch.expiredCount - foreignCount))
	return nil
}

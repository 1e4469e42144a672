// Package commit defines the committed changes of a Kubernetes store and the interface of a source that reads them.
//
// A revision is a resourceVersion read as an integer. All followed kinds must share one revision sequence, and a
// revision changes at most one object.
package commit

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// ContactTimeout is how long a source waits for the store to answer a revision probe.
const ContactTimeout = 5 * time.Second

// ErrNotServed reports that the API server does not serve a custom kind: not yet, or no longer.
var ErrNotServed = errors.New("the kind is not served")

// ErrKindFailed reports that a kind that is not required cannot be read at a revision. The next Scope lists it as unreadable.
var ErrKindFailed = errors.New("a kind cannot be read")

// Object is a Kubernetes object of a followed kind.
type Object interface {
	metav1.Object
	runtime.Object
}

// Event is one commit.
type Event struct {
	Kind *Kind
	// Type is watch.Added, watch.Modified or watch.Deleted.
	Type     watch.EventType
	Revision int64
	// Object is the committed state. For watch.Deleted, only its namespace and name are valid.
	Object     Object
	ReceivedAt time.Time
	// IsListed reports that Object comes from a list at a past revision, and not from a watch.
	IsListed bool
}

// Scope states what a source can and cannot observe.
type Scope struct {
	// Identity is the UID of the namespace kube-system.
	Identity string
	// ServerMinorVersion is that of the API server, such as 34.
	ServerMinorVersion int
	// Unreadable maps Kind.String() to the reason why the kind cannot be read. It includes a custom kind only if the
	// credentials do not permit it, whether or not it is defined, or after ErrKindFailed.
	Unreadable map[string]string
}

// HasKind reports whether the cluster's version has kind.
func (s Scope) HasKind(kind *Kind) bool { return s.ServerMinorVersion >= kind.MinimumMinorVersion }

// IsReadable reports whether the objects of kind can be listed and watched, if it is defined.
func (s Scope) IsReadable(kind *Kind) bool {
	return s.HasKind(kind) && s.Unreadable[kind.String()] == ""
}

// FormatConversionFailure returns the value of Scope.Unreadable for a kind that the API server cannot convert.
func FormatConversionFailure(kind *Kind) string {
	return fmt.Sprintf("the conversion webhook of %s fails", kind)
}

// FormatEndedKind returns the value of Scope.Unreadable for a custom kind whose definition or version ended before it was read.
func FormatEndedKind(kind *Kind) string {
	return fmt.Sprintf("the API server ceased to serve %s before its last commits were read", kind)
}

// FormatUnlistableKind returns the value of Scope.Unreadable for a kind with a page that is too large or cannot be decoded.
func FormatUnlistableKind(kind *Kind) string {
	return fmt.Sprintf("a page of the list of %s is too large or cannot be decoded", kind)
}

// FormatUnservedKind returns the value of Scope.Unreadable for a built-in kind that the API server lacks.
func FormatUnservedKind(kind *Kind) string {
	return fmt.Sprintf("the API server does not serve %s in %s", kind.Resource.Resource, kind.Resource.GroupVersion())
}

// Summary describes the objects of one kind at one revision. Any single event changes one of its fields.
type Summary struct {
	ObjectCount int
	// NewestRevision is the highest resourceVersion of the objects, or 0.
	NewestRevision int64
}

// Digest identifies the objects of one kind at one revision. It differs between two histories that have diverged.
type Digest struct {
	Kind     *Kind
	Revision int64
	// Sum is the sum of HashVersion over the objects.
	Sum uint64
}

// HashVersion returns the term of one object in Digest.Sum. Cursors store such sums, so it must not change.
func HashVersion(uid types.UID, resourceVersion string) uint64 {
	return xxh3.HashString(string(uid) + "/" + resourceVersion)
}

// Source reads the state and the commits of one cluster. Its methods are safe for concurrent use.
type Source interface {
	// DiscoverScope verifies that the cluster is supported and returns which of kinds can be read.
	DiscoverScope(ctx context.Context, kinds []*Kind) (Scope, error)
	// ReadRevision returns the current revision of the store with a linearizable read.
	ReadRevision(ctx context.Context) (int64, error)
	// ListObjects calls visit for every object of kind, as it was at exactly revision.
	ListObjects(ctx context.Context, kind *Kind, revision int64, visit func(Object)) error
	// WatchCommits passes the commits of kinds to receiver until ctx ends or contact with the store is lost.
	// It always returns an error.
	WatchCommits(ctx context.Context, kinds []*Kind, receiver Receiver) error
}

// CachedSource is a Source that reads a cache of the store, which can keep a history that a restore has abandoned.
type CachedSource interface {
	Source
	// VerifyWrite returns stream.ErrRevisionDecreased if the store itself lacks event, which is no deletion.
	VerifyWrite(ctx context.Context, event Event) error
}

// Receiver accepts the output of Source.WatchCommits. Its methods are safe for concurrent use.
type Receiver interface {
	// GetWatermark returns the revision up to which every event of kind was received. A stream starts after it.
	GetWatermark(kind *Kind) int64
	// AddEvent adds an event, provided that all earlier events of its kind were added. It ignores a repeated
	// event and blocks while the queue of the kind is full.
	AddEvent(ctx context.Context, event Event) error
	// HasEvent reports whether revision is known to be that of an event that was added. It may forget old revisions.
	HasEvent(revision int64) bool
	// AddProgress records that every event of kind up to revision was added.
	AddProgress(kind *Kind, revision int64)
	// AddDigest passes what the store now has at the kind's watermark. If the delivered events give other objects, the store was
	// restored, and no later event is applied. It has no effect unless digest.Revision is the watermark.
	AddDigest(digest Digest)
	// AddRemoval records that the API server does not serve the custom kind. That is no progress by itself: a
	// server may not know a new definition yet. It returns true if an event before the removal may be undelivered.
	// wasWatched states that a watch of kind has lasted until the removal, which rules that out unless objects outlast their definition.
	AddRemoval(kind *Kind, wasWatched bool) (hasHole bool)
	// AddFailure records that kind cannot advance. Unless it does, failure ends the commits at the first that may be one of kind.
	AddFailure(kind *Kind, failure error)
	// ProbeRevision calls read, a linearizable read of the store's revision, and records the result as the
	// basis of a freshness proof. It fails if the store is behind a revision that was already received.
	ProbeRevision(ctx context.Context, read func(context.Context) (int64, error)) error
	// WaitForDemand blocks until an event or a probe is waiting for the progress of kind.
	WaitForDemand(ctx context.Context, kind *Kind) error
}

// BoundedReceiver is a Receiver that needs no event after EndRevision.
type BoundedReceiver struct {
	Receiver
	EndRevision int64
}

// ParseRevision converts a resourceVersion.
func ParseRevision(resourceVersion string) (int64, error) {
	revision, err := strconv.ParseInt(resourceVersion, 10, 64)
	if err != nil || revision < 1 {
		return 0, fmt.Errorf("%w: resourceVersion %q is not a positive 64-bit integer", stream.ErrUnsupported, resourceVersion)
	}
	return revision, nil
}

// NewSharedRevisionError reports a revision that changed several objects, as `etcdctl del --prefix` does.
// One action cannot express it, so only a snapshot can pass it.
func NewSharedRevisionError(revision int64) error {
	return fmt.Errorf("%w: revision %d changed more than one object", stream.ErrHistoryLost, revision)
}

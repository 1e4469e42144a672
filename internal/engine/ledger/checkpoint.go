package ledger

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/owner"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/settings"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/tenant"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/trackers"
)

// Frozen is an immutable view of a Ledger.
type Frozen struct {
	router   *router.Frozen
	tenants  *tenant.Frozen
	owners   *owner.Frozen
	tracker  *report.Frozen
	trackers *trackers.Frozen

	cluster                 string
	version, epochBase      int64
	isAttached, isInherited bool
	now                     time.Time
	coverage                []action.CoverageGap
	// release gives up the view's hold on the ledger's heap.
	release func()
}

// Freeze returns a view of the current state, which later calls and Close do not change. It copies the rows of namespaces,
// policies, tenants, nodes and pools. Until the view is written, discarded or garbage collected, the ledger does not reuse the space
// of its records, and copies the devices of a pool before it first changes them.
func (l *Ledger) Freeze() *Frozen {
	l.context.FreezeCount++
	l.context.HasViews = true
	frozen := &Frozen{
		router: l.pipeline.router.Freeze(), tenants: l.pipeline.tenants.Freeze(), owners: l.pipeline.owners.Freeze(), tracker: l.tracker.Freeze(),
		trackers: l.trackers.Freeze(),
		cluster:  l.cluster, version: l.version, epochBase: l.context.EpochBase, isAttached: l.isAttached, isInherited: l.isInherited,
		now: l.context.Now, coverage: l.coverage,
	}
	frozen.release = holdHeap(frozen, l.context.Heap)
	runtime.KeepAlive(l)
	return frozen
}

// WriteTo encodes the view and releases it, so it can be called only once. It may run concurrently with the methods
// of the Ledger. It writes only what cannot be recomputed, and nothing that ties it to a shard count.
// The output has no checksum and is not compressed.
func (f *Frozen) WriteTo(output io.Writer) (int64, error) {
	if f.release == nil {
		return 0, errors.New("the frozen ledger has been written already")
	}
	defer f.Discard()
	w := format.NewWriter(output)
	f.writeHeader(w)
	f.trackers.WriteRecords(w)
	f.router.WriteDefinitions(w)
	f.tenants.WriteDefinitions(w)
	f.owners.WriteDefinitions(w, f.router)
	f.router.WriteObjects(w)
	f.owners.WritePools(w, f.router, f.tenants)
	f.router.WriteDeletions(w)
	f.owners.WriteDeletions(w, f.router)
	f.router.WriteMarks(w)
	f.owners.WriteMarks(w, f.router)
	f.tracker.WriteConditions(w)
	return w.Finish()
}

// Discard releases the view. It does nothing if the view is written or discarded already.
func (f *Frozen) Discard() {
	if f.release != nil {
		f.release()
		*f = Frozen{}
	}
}

func (f *Frozen) writeHeader(w *format.Writer) {
	w.StartRecord(format.TagLedger)
	w.WriteStrings(f.cluster)
	w.WriteIntegers(f.version, f.epochBase, f.now.Unix(), int64(f.now.Nanosecond()))
	w.WriteFlags(f.isAttached, f.isInherited)
	for _, gap := range f.coverage {
		w.WriteCoverageGap(gap)
	}
}

// Load reads what Frozen.WriteTo wrote for cluster, at any shard count, and no byte more. It returns an error for input
// that is truncated or inconsistent. The configuration is not stored: call Configure next.
func Load(input io.Reader, cluster string, options Options) (*Ledger, error) {
	l, work := New(cluster, options), workspacePool.Get().(*workspace)
	l.startBatch(work, batch.Restore, nil, 0)
	d := &decoder{Ledger: l, reader: format.NewReader(input)}
	d.objectLoader = l.pipeline.router.NewLoader(d.reader)
	d.poolLoader = work.owners[0].NewLoader(d.reader, d.objectLoader, work.tenants[0])
	if err := d.readCheckpoint(); err != nil {
		l.Close()
		return nil, fmt.Errorf("load the ledger of cluster %s: %w", cluster, err)
	}
	l.trackers.FinishAction(&work.router.Reporter)
	l.finishBatch(new(Output))
	workspacePool.Put(work)
	l.context.Settings = settings.New(cluster, &config.Evaluation{}, 0, &l.context.Rules) // The conditions have added rules.
	l.setCoverage(l.coverage)
	l.needsRebuild = true
	return l, nil
}

// decoder rebuilds a ledger through the code that applies actions, without evaluating a rule.
type decoder struct {
	*Ledger
	reader       *format.Reader
	objectLoader *router.Loader
	poolLoader   *owner.Loader
	// hasObjects reports that a record of a stage has been read, after which definitions can only delete.
	hasObjects bool
}

func (d *decoder) readCheckpoint() error {
	r := d.reader
	d.readHeader()
	for tag := format.TagLedger; tag != format.TagEnd && r.GetError() == nil; {
		tag = r.ReadTag()
		d.readRecord(tag)
	}
	return r.GetError()
}

func (d *decoder) readHeader() {
	r := d.reader
	if tag := r.ReadTag(); tag != format.TagLedger {
		r.Fail("first record has tag %d, expected %d", tag, format.TagLedger)
	}
	if cluster := r.ReadString(); cluster != d.cluster {
		r.Fail("input is the ledger of cluster %q", cluster)
	}
	d.version = r.ReadInteger()
	d.context.NewestVersion = d.version
	d.context.EpochBase = r.ReadStamp()
	d.context.Now = time.Unix(r.ReadStamp(), r.ReadInteger())
	d.isAttached = r.ReadFlag()
	d.isInherited = r.ReadFlag()
}

func (d *decoder) readRecord(tag format.Tag) {
	if d.reader.GetError() != nil || d.poolLoader.ReadRecord(tag) || d.objectLoader.ReadRecord(tag) {
		d.hasObjects = true
		return
	}
	switch tag {
	case format.TagEnd:
	case format.TagCoverageGap:
		d.coverage = append(d.coverage, d.reader.ReadCoverageGap())
	case format.TagDefinitions:
		d.readDefinitions()
	case format.TagTracker:
		d.trackers.ReadRecord(d.reader)
	case format.TagCondition:
		d.tracker.ReadCondition(d.reader)
	case format.TagUncertainty:
		d.tracker.ReadUncertainty(d.reader)
	case format.TagNamedGroup:
		d.tracker.ReadNamedGroup(d.reader)
	default:
		d.reader.Fail("record has the unknown tag %d", tag)
	}
}

func (d *decoder) readDefinitions() {
	definitions := d.reader.ReadDefinitions()
	for _, definition := range definitions {
		switch kind := definition.Body.Kind(); kind {
		case action.KindDeleteNamespace, action.KindDeleteNode:
		case action.KindPutNamespace, action.KindPutPolicy, action.KindPutQuota, action.KindPutNode:
			if d.hasObjects {
				d.reader.Fail("a %s follows the pods, claims or pools", kind)
			}
		default:
			d.reader.Fail("a %s is no definition", kind)
		}
	}
	if d.reader.GetError() == nil {
		d.context.Actions = definitions
		d.pipeline.routeActions(len(definitions))
		d.pipeline.Flush(batch.NoAction)
		d.context.Actions = nil
	}
}

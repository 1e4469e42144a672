package ledger

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// Load reads what Frozen.WriteTo wrote for cluster, at any shard count, and no byte more. It returns an error for
// input that is damaged or inconsistent. The configuration is not stored: call Configure next.
func Load(reader io.Reader, cluster string, options Options) (*Ledger, error) {
	d := &decoder{Ledger: New(cluster, options), frames: frameReader{reader: reader}}
	d.tenantLedger.state, d.owner.state = &d.state, &d.state
	d.settings.disabledRules = newRuleSet(api.Rules...)
	if err := d.readCheckpoint(); err != nil {
		return nil, fmt.Errorf("load the ledger of cluster %s: %w", cluster, err)
	}
	d.settings, d.batch = settings{}, nil
	return d.Ledger, nil
}

// decoder rebuilds a ledger through the code that applies actions, with every rule switched off.
type decoder struct {
	*Ledger
	fieldReader
	frames frameReader
	// These workers serve all shards.
	tenantLedger tenantLedger
	owner        owner
	// scope is the pool or device of the newest such record. Its kind is quotaCounter if there is none.
	scope counterScope
	// isHeld reports that the device of scope has holds, and republishes is what is recorded about them.
	isHeld         bool
	republishes    []deviceRepublish
	placementCount int
	// numbers holds the ascending numbers of the objects in the input, and handles their records.
	numbers [objectKindCount][]uint32
	handles [objectKindCount][]store.Handle
}

// restoreBatch stands in for the current action while records are restored.
var restoreBatch = []*action.Action{{Body: &action.Snapshot{}}}

func (d *decoder) readCheckpoint() error {
	if err := d.frames.readFileHeader(); err != nil {
		return err
	}
	if tag := d.readTag(); tag != tagLedger {
		d.fail("first record has tag %d, expected %d", tag, tagLedger)
	}
	cluster, version := d.readString(), d.readInteger()
	if cluster != d.cluster {
		d.fail("input is the ledger of cluster %q", cluster)
	}
	d.useRestoreBatch()
	for tag := d.readTag(); tag != tagEnd && d.err == nil; tag = d.readTag() {
		d.readRecord(tag)
	}
	if podCount := len(d.handles[podKind]); d.placementCount != podCount {
		d.fail("input has %d pods but %d placements", podCount, d.placementCount)
	}
	if d.err == nil {
		d.finishPool()
	}
	d.version = version
	return d.err
}

func (d *decoder) useRestoreBatch() {
	d.batch, d.isSnapshotBatch, d.router.actionIndex = restoreBatch, true, 0
}

func (d *decoder) readTag() recordTag {
	if len(d.rest) == 0 && d.err == nil {
		d.rest, d.err = d.frames.readFrame()
	}
	return recordTag(d.readInteger())
}

func (d *decoder) readRecord(tag recordTag) {
	if tag == tagDevice || tag == tagCounter || tag == tagEntry {
		d.readPoolMember(tag)
		return
	}
	switch d.finishPool(); tag {
	case tagDefinitions:
		d.readDefinitions()
	case tagClaim:
		d.readObject(claimKind)
	case tagPod:
		d.readObject(podKind)
	case tagListedClaim:
		d.handles[claimKind] = append(d.handles[claimKind], d.router.ensureClaim(d.readObjectKey(claimKind)))
	case tagPlacement:
		d.readPlacement()
	case tagListing:
		if pod, claim := d.readReference(podKind), d.readReference(claimKind); d.err == nil {
			d.router.addListing(pod, claim)
		}
	case tagPool:
		d.readPool()
	case tagReportedNamespace:
		if index, found := d.namespaces.Find(d.readString()); found {
			d.namespaces.Get(index).isReported = true
		}
	case tagForeignWrite:
		d.router.foreignWrites[api.Subject{Tenant: d.readInterned(), Namespace: d.readInterned(), Policy: d.readInterned()}] = struct{}{}
	case tagForeignObject:
		d.readForeignObject()
	default:
		d.fail("record has the unknown tag %d", tag)
	}
}

func (d *decoder) readDefinitions() {
	actions, err := action.DecodeBlock(d.readBytes(maxFrameBytes))
	batch := make([]*action.Action, len(actions))
	for index := 0; index < len(actions) && err == nil; index++ {
		batch[index], err = &actions[index], actions[index].Normalize()
	}
	if err != nil {
		d.fail("definitions: %w", err)
		return
	}
	d.Apply(batch, time.Time{})
	d.useRestoreBatch()
}

// readObjectKey reads the number and the identifier of a new object, whose handle the caller appends to d.handles.
func (d *decoder) readObjectKey(kind objectKind) objectKey {
	var previous uint32
	if count := len(d.numbers[kind]); count > 0 {
		previous = d.numbers[kind][count-1]
	}
	number, key := previous+d.readOrdinal(), newObjectKey(kind, d.readString())
	if number <= previous || key.id == "" || d.findObject(key) != 0 {
		d.fail("object identifier %q is empty or repeated, or its number %d is not above %d", key.id, number, previous)
	}
	d.numbers[kind] = append(d.numbers[kind], number)
	return key
}

func (d *decoder) readObject(kind objectKind) {
	key, displayName := d.readObjectKey(kind), d.readString()
	namespaceIndex := d.namespaces.Ensure(d.readString())
	tenantIndex := d.tenants.EnsureAt(d.namespaces.Get(namespaceIndex).tenant, d.readString())
	d.handles[kind] = append(d.handles[kind], d.router.addObject(key, displayName, namespaceIndex, tenantIndex))
}

// readReference returns the object whose number is the next field, or the zero handle after an error.
func (d *decoder) readReference(kind objectKind) store.Handle {
	number := d.readOrdinal()
	index, found := slices.BinarySearch(d.numbers[kind], number)
	if !found {
		d.fail("record refers to the unknown object number %d", number)
		return 0
	}
	return d.handles[kind][index]
}

// selectObject selects an object's tenant in the tenant ledger, and returns an operation that addresses the object.
func (d *decoder) selectObject(kind objectKind, handle store.Handle) operation {
	selected := d.getObject(kind, handle)
	d.tenantLedger.selectTenant(selected.tenant)
	return operation{tenant: selected.tenant, object: handle}
}

func (d *decoder) readPlacement() {
	pod := d.readReference(podKind)
	version, ordinal, nodeIndex, requests := d.readInteger(), d.readOrdinal(), d.nodes.Ensure(d.readString()), d.readAmounts()
	if d.err != nil {
		return
	}
	source := d.selectObject(podKind, pod)
	if d.placementCount++; *d.tenantLedger.getRecordHandle(podKind, &source) != 0 {
		d.fail("pod %q has two placements", d.objects[podKind].Get(pod).Key())
	}
	source.ordinal, source.target = ordinal, nodeIndex
	d.owner.addPod(d.tenantLedger.addPod(&source, version, requests), true)
	d.owner.settleCounters()
	d.tenantLedger.settleCounters()
}

func (d *decoder) readForeignObject() {
	kind := objectKind(d.readBounded(uint64(claimKind)))
	if handle := d.readReference(kind); handle != 0 && d.getObject(kind, handle).isLive() {
		d.router.foreignObjects[objectRef{kind, handle}] = struct{}{}
	} else {
		d.fail("a claim that is not live has a cross-tenant write")
	}
}

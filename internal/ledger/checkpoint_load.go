package ledger

import (
	"fmt"
	"io"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// Load reads what Frozen.WriteTo wrote for cluster, at any shard count, and no byte more. It returns an error for
// input that is damaged or inconsistent. The configuration is not stored: call Configure next.
func Load(reader io.Reader, cluster string, options Options) (*Ledger, error) {
	d := &decoder{Ledger: New(cluster, options), frames: frameReader{reader: reader}}
	d.tenantLedger, d.owner = d.tenantLedgers[0], d.owners[0]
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
	tenantLedger *tenantLedger
	owner        *owner
	// scope is the pool or device of the newest such record. Its kind is quotaCounter if there is none.
	scope counterScope
	// isHeld reports that the device of scope has holds, and republishes is what is recorded about them.
	isHeld      bool
	republishes []deviceRepublish
	claimIDs    []string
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
	if d.err == nil {
		d.finishPool()
	}
	d.version = version
	return d.err
}

func (d *decoder) useRestoreBatch() {
	d.batch, d.isSnapshotBatch, d.router.actionIndex = restoreBatch, true, 0
	d.tenantLedger.actionIndex, d.owner.actionIndex = 0, 0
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
		d.readPod()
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

// readObject returns the zero handle after an error.
func (d *decoder) readObject(kind objectKind) store.Handle {
	key, displayName := newObjectKey(kind, d.readString()), d.readString()
	namespaceIndex, tenantIndex := d.namespaces.Ensure(d.readString()), d.tenants.Ensure(d.readString())
	if key.id == "" || d.findObject(key) != 0 {
		d.fail("object identifier %q is empty or repeated", key.id)
		return 0
	}
	return d.router.addObject(key, displayName, namespaceIndex, tenantIndex)
}

// selectObject selects an object's tenant in the tenant ledger, and returns an operation that addresses the object.
func (d *decoder) selectObject(kind objectKind, handle store.Handle) operation {
	selected := d.getObject(kind, handle)
	d.tenantLedger.selectTenant(selected.tenant)
	return operation{tenant: selected.tenant, object: handle, slot: selected.slot}
}

func (d *decoder) readPod() {
	pod := d.readObject(podKind)
	version, ordinal, nodeIndex, requests := d.readInteger(), d.readOrdinal(), d.nodes.Ensure(d.readString()), d.readAmounts()
	d.claimIDs = d.claimIDs[:0]
	for id := d.readString(); id != ""; id = d.readString() {
		d.claimIDs = append(d.claimIDs, id)
	}
	if d.err != nil {
		return
	}
	d.router.setListings(pod, d.claimIDs)
	source := d.selectObject(podKind, pod)
	source.ordinal, source.target = ordinal, nodeIndex
	d.owner.addPod(d.tenantLedger.addPod(&source, version, requests), true)
	d.owner.settleCounters()
	d.tenantLedger.settleCounters()
}

func (d *decoder) readForeignObject() {
	key := newObjectKey(objectKind(d.readBounded(uint64(claimKind))), d.readString())
	if handle := d.findObject(key); handle != 0 && d.getObject(key.kind, handle).isLive() {
		d.router.foreignObjects[objectRef{key.kind, handle}] = struct{}{}
	} else {
		d.fail("object %q has a cross-tenant write but is not live", key.id)
	}
}

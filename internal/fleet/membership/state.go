// Package membership decides whether an instance of a cell may acknowledge actions and page. It is pure.
//
// A restore, or a start with empty disks, makes a new instance of a cell. Its authority is a Grant in its own control
// log, with a term above every term that it knows for the cell. Terms spread by three paths: the directory and the cells
// exchange them, a replacement sends its Token to its predecessor's servers, and a source sends the highest Token that it
// has seen. An instance that learns of a higher term for its cell is Superseded for good.
//
// Guarantees, which test/authoritymodel checks:
//   - A source never accepts an acknowledgement under a lower term than one that it has seen.
//   - An instance acknowledges nothing once a higher term for its cell has reached it.
//
// Not guaranteed: an earlier instance that no path has reached still acknowledges the actions of a source that has not
// seen the later term. The later instance does not get those actions, so it never reports them as checked.
package membership

// State is what an instance may do.
type State int

// The states. A Trial and a Superseded instance never reach another.
const (
	// Unconfirmed is a cell of a fleet that is new or has lost data. It pages, but acknowledges nothing until the
	// directory has told it what it owns.
	Unconfirmed State = iota
	// Ungranted is confirmed or outside a fleet, but has only the grant of an earlier instance. It acknowledges nothing
	// until it has committed its own, which needs no other cell.
	Ungranted
	// Confirmed acknowledges. It is a single cell, or one that had clusters before it joined a fleet and has yet to reach the directory.
	Confirmed
	// Registered acknowledges, and the directory accepts its records.
	Registered
	// Superseded knows of a later instance. It neither acknowledges nor pages.
	Superseded
	// Trial was restored for a drill. It never pages, and calls no other cell.
	Trial
)

// IsServing reports whether an instance in s is the cell.
func (s State) IsServing() bool { return s == Confirmed || s == Registered }

// Instance identifies one history of a cell. A forced recovery changes DataLossID only. ID is 0 while a node is starting.
type Instance struct {
	ID         uint64 `json:"instance"`
	DataLossID uint64 `json:"data_loss_id,omitempty"`
}

// Observation is everything that a State depends on.
type Observation struct {
	Instance Instance
	IsTrial  bool
	// NeedsConfirmation is set in a cell of a fleet whose control log has no confirmation of Instance.
	NeedsConfirmation bool
	// IsRegistered is that of the confirmation.
	IsRegistered bool
	Authority    Authority
}

// GetState returns the state of the observed instance.
func (o *Observation) GetState() State {
	switch hasGrant := o.Authority.Grant.Term > 0 && o.Authority.Grant.Instance == o.Instance; {
	case o.IsTrial:
		return Trial
	case hasGrant && o.Authority.IsSuperseded():
		// This precedes Unconfirmed, so that an earlier instance at the listed servers cannot register again.
		return Superseded
	case o.NeedsConfirmation:
		return Unconfirmed
	case !hasGrant && o.Authority.Key != "":
		// Without a key, the cell has yet to activate feature.Grants, or is a single cell that has no predecessor.
		return Ungranted
	case o.IsRegistered:
		return Registered
	default:
		return Confirmed
	}
}

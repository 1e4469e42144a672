package api

import "time"

// HeaderArchive is "true" in an acknowledgement of a cell that has an archive. The source should then keep the actions
// until the Watermark has passed them.
const HeaderArchive = "Plimsoll-Archive"

// HeaderExpectedGrant is an optional header of POST /v1/actions, with a value of HeaderGrant. A node answers 412 if its cell
// has another grant of the same fleet, because it may then lack actions that the request would skip.
const HeaderExpectedGrant = "Plimsoll-Expected-Grant"

// ArchiveStatus says how far a cell is archived. Its times are zero until the archive has a checkpoint of this instance.
type ArchiveStatus struct {
	// Timeline is the directory of this instance below archive.url.
	Timeline string `json:"timeline"`
	// ArchivedUntil is the cell time before which every acknowledged action is in the archive.
	ArchivedUntil time.Time `json:"archived_until,omitzero"`
	// CheckpointTime is that of the newest archived checkpoint.
	CheckpointTime time.Time `json:"checkpoint_time,omitzero"`
}

// Watermark is the reply of GET /v1/actions/watermark. Its numbers are comparable only under one Grant.
type Watermark struct {
	// Grant is the HeaderGrant of the instance. It is empty if that does not accept actions.
	Grant string `json:"grant,omitempty"`
	// Every action that the instance acknowledged before the request is archived once Archived reaches this Pending.
	// Both are 0 if the cell has no archive.
	Pending  uint64 `json:"pending"`
	Archived uint64 `json:"archived"`
}

// RestoreGracePeriod is how long the sources of a restored cell have to resend what it lacks, before a new source may attach their cluster.
const RestoreGracePeriod = 30 * time.Second

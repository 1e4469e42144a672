package fleet

import (
	"context"
	"fmt"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
)

// Announcement tells a cell where the directory is. The cell may know none of those servers, and so trust none of their
// certificates, so the key of the fleet authenticates it.
type Announcement struct {
	// Revision is that of the layout which lists Servers.
	Revision  uint64   `json:"revision"`
	Servers   []string `json:"servers"`
	Signature string   `json:"signature"`
	// Instance is the one that the directory has registered for the receiver. It shows a cell without the key of the fleet, as
	// just after its upgrade from release 0.2.0, that the sender is its own directory.
	Instance uint64 `json:"instance,omitempty"`
}

func (a Announcement) listSignedFields() []string {
	return append([]string{"servers", fmt.Sprint(a.Revision)}, a.Servers...)
}

func (s *state) buildAnnouncement(cell string, servers []string) Announcement {
	announcement := Announcement{Revision: s.Revision, Servers: servers, Instance: s.Instances[cell]}
	announcement.Signature = s.Authority.Sign(announcement.listSignedFields()...)
	return announcement
}

// AcceptAnnouncement synchronizes this cell with the directory at the announced servers, unless it has that revision.
// isFromAdmin is false if the sender has only a certificate that the cell map does not list.
func (m *Mover) AcceptAnnouncement(ctx context.Context, announcement Announcement, isFromAdmin bool) error {
	s := m.getState()
	isAuthorized := isFromAdmin && announcement.Instance != 0 && announcement.Instance == m.node.GetCellID()
	if !isAuthorized && !s.Authority.IsSigned(announcement.Signature, announcement.listSignedFields()...) {
		return fmt.Errorf("%w: the announcement is not signed with the key of the fleet of cell %s", ErrInvalid, m.ownership.cell)
	}
	if announcement.Revision <= s.Revision {
		return nil
	}
	m.ownership.announcement.Store(&announcement)
	return m.SyncDirectory(ctx)
}

func listServers(layout *api.CellMap, cell string) []string {
	if index := findCellIndex(layout, cell); index >= 0 {
		return layout.Cells[index].Servers
	}
	return nil
}

// AnnounceServers implements Cells.
func (v *View) AnnounceServers(ctx context.Context, cell string, announcement Announcement) error {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	return v.callCell(ctx, cell, http.MethodPost, "/v1/directory/servers", announcement, nil)
}

package server

import (
	"context"
	"errors"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
	"github.com/to-harbor/plimsoll/internal/security"
)

const announcementPattern = "POST /v1/directory/servers"

var errGrantChanged = errors.New("the cell has a new term")

// exchangeGrants takes the token of r, and adds this instance's to the reply of a write.
func (s *Server) exchangeGrants(w http.ResponseWriter, r *http.Request, required access) error {
	token, isWrite := r.Header.Get(api.HeaderGrant), required == accessWrite
	if token != "" && s.mover.IsNewToken(token) && s.mayRaiseTerms(r, required) {
		ctx, cancel := context.WithTimeout(r.Context(), commitTimeout)
		defer cancel()
		// A node without quorum must still answer a request for its status.
		if err := s.mover.ObserveToken(ctx, token); err != nil && isWrite {
			return err
		}
	}
	if !isWrite {
		return nil
	}
	if s.options.Ownership.NeedsGrant() {
		ctx, cancel := context.WithTimeout(r.Context(), commitTimeout)
		defer cancel()
		_ = s.mover.SyncGrant(ctx) // This only saves the source a retry. The handler refuses the request after a failure.
	}
	s.addGrantHeaders(w)
	return nil
}

// addGrantHeaders keeps the token that the reply has. A source resends what an earlier term has acknowledged, but keeps nothing that
// was acknowledged without a grant. So a handler of actions calls this again after the commit.
func (s *Server) addGrantHeaders(w http.ResponseWriter) {
	if own := s.options.Ownership.GetGrantToken(); own != "" && w.Header().Get(api.HeaderGrant) == "" {
		w.Header().Set(api.HeaderGrant, own)
		if former := s.options.Ownership.GetFormerToken(); former != "" {
			w.Header().Set(api.HeaderFormerGrant, former)
		}
	}
}

// checkExpectedGrant implements api.HeaderExpectedGrant. It must follow the admission of r, before which a restored cell has
// the grant of its predecessor.
func (s *Server) checkExpectedGrant(r *http.Request) error {
	text := r.Header.Get(api.HeaderExpectedGrant)
	if text == "" {
		return nil
	}
	expected, isValid := membership.ParseToken(text)
	if !isValid {
		return newHTTPError(http.StatusBadRequest, "%s %.100q is not a value of %s", api.HeaderExpectedGrant, text, api.HeaderGrant)
	}
	if own, _ := membership.ParseToken(s.options.Ownership.GetGrantToken()); own.FleetID == expected.FleetID && own != expected {
		return newHTTPError(http.StatusPreconditionFailed, "the cell has term %d instead of term %d of %s; send the kept actions first",
			own.Term, expected.Term, api.HeaderExpectedGrant)
	}
	return nil
}

// checkGrant fails once the cell has a term that the source has not seen. It learns that from its next upgrade.
func (a *actionStream) checkGrant() error {
	if term := a.server.options.Ownership.GetTerm(); term > max(a.term, membership.FirstTerm) {
		return errGrantChanged
	}
	return nil
}

// withholdAcknowledgement returns outcome, unless that acknowledges actions under a term that the source has not seen.
func (a *actionStream) withholdAcknowledgement(outcome error) error {
	if acknowledgesAny(outcome) && a.checkGrant() != nil {
		return newHTTPError(http.StatusServiceUnavailable, "%w; send the batch again on a new stream", errGrantChanged)
	}
	return outcome
}

func (s *Server) postAnnouncement(w http.ResponseWriter, r *http.Request) error {
	var announcement fleet.Announcement
	if err := readJSON(w, r, &announcement); err != nil {
		return err
	}
	// Without a token, authorizeRequest has verified the certificate.
	isFromAdmin := s.options.Tokens == nil || getToken(r) != nil || s.isTrustedHost(r.TLS.PeerCertificates[0])
	return writeEmptyReply(w, s.mover.AcceptAnnouncement(r.Context(), announcement, isFromAdmin))
}

// needsActionBarrier reports that an acknowledgement needs more than a read of the control log.
func (s *Server) needsActionBarrier() bool {
	return s.options.ConfirmActions != nil || s.mover.NeedsArchiveCheck()
}

// selectActionBarrier returns the barrier, and its read, between the commit of actions and their acknowledgement.
func (s *Server) selectActionBarrier() (*sharedBarrier, func(context.Context) error) {
	if !s.needsActionBarrier() {
		return &s.controlBarrier, s.node.ConfirmRead
	}
	return &s.actionBarrier, func(ctx context.Context) error {
		err := s.mover.CheckArchive(ctx)
		if err == nil && s.options.ConfirmActions != nil {
			err = s.options.ConfirmActions(ctx)
		}
		if err != nil {
			return err
		}
		return s.node.ConfirmRead(ctx)
	}
}

// mayRaiseTerms reports whether r, which is authorized for required, has a node's certificate or a token that permits writes. The
// signature of a term does not suffice, because every backup has its key.
func (s *Server) mayRaiseTerms(r *http.Request, required access) bool {
	if s.options.Tokens == nil || required == accessWrite || required == accessAdmin || s.hasNodeCertificate(r) {
		return true
	}
	token, err := s.options.Tokens.Verify(r.Context(), getBearerSecret(r))
	return err == nil && (token.Role == security.RoleWrite || token.Role == security.RoleAdmin)
}

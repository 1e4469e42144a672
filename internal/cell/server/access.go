package server

import (
	"context"
	"crypto/x509"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/to-harbor/plimsoll/internal/security"
)

// access is the role that a route requires. An admin token passes every check.
type access string

const (
	accessPublic   access = "public"
	accessAnyToken access = "any"
	// accessWrite also requires the handler to call checkClusterAccess.
	accessWrite    = access(security.RoleWrite)
	accessRead     = access(security.RoleRead)
	accessOperator = access(security.RoleOperator)
	accessAdmin    = access(security.RoleAdmin)
)

type tokenKey struct{}

// checkBrowserRequest keeps a web page in the operator's browser away from the node. Such a page can send a
// cross-origin POST, or resolve its own host name to loopback and so become same-origin.
func (s *Server) checkBrowserRequest(r *http.Request) error {
	if err := s.crossOrigin.Check(r); err != nil {
		return newHTTPError(http.StatusForbidden, "%w", err)
	}
	if s.options.Tokens != nil || s.options.AllowAnyHost {
		return nil
	}
	host := strings.ToLower((&url.URL{Host: r.Host}).Hostname())
	if _, err := netip.ParseAddr(host); err != nil && host != "localhost" && host != "" {
		return newHTTPError(http.StatusForbidden,
			"Host %.100q is refused: a node without tokens answers only to localhost and to IP addresses", r.Host)
	}
	return nil
}

// authorizeRequest returns r with its token in the context.
func (s *Server) authorizeRequest(w http.ResponseWriter, r *http.Request, required access) (*http.Request, error) {
	if required == accessPublic {
		return r, nil
	}
	secret := getBearerSecret(r)
	if s.options.Tokens == nil || secret == "" && s.isFromFleetNode(r) {
		markAuthenticated(r)
		return r, nil
	}
	token, err := s.options.Tokens.Verify(r.Context(), secret)
	if err != nil {
		w.Header().Set("WWW-Authenticate", `Bearer realm="plimsoll"`)
		if secret == "" {
			return r, newHTTPError(http.StatusUnauthorized, "the request has no bearer token")
		}
		return r, describeTokenError(err, http.StatusUnauthorized)
	}
	markAuthenticated(r)
	isReadByOperator := required == accessRead && token.Role == security.RoleOperator
	if token.Role != security.RoleAdmin && required != accessAnyToken && required != access(token.Role) && !isReadByOperator {
		return r, newHTTPError(http.StatusForbidden,
			"token %q has role %s, but this endpoint requires role %s", token.Name, token.Role, required)
	}
	return r.WithContext(context.WithValue(r.Context(), tokenKey{}, token)), nil
}

// isFromFleetNode reports whether the client has a node certificate for a server in the cell map. The authority alone does
// not suffice, because it may sign the certificates of other programs too.
func (s *Server) isFromFleetNode(r *http.Request) bool {
	// The handler of an announcement requires the signature of the fleet from any other host.
	return s.hasNodeCertificate(r) && (r.Pattern == announcementPattern || s.isTrustedHost(r.TLS.PeerCertificates[0]))
}

// hasNodeCertificate reports whether the client has a certificate from the authority of the nodes.
func (s *Server) hasNodeCertificate(r *http.Request) bool {
	getAuthorities := s.options.CellCredentials.GetAuthorities
	if r.TLS == nil || len(r.TLS.PeerCertificates) == 0 || getAuthorities == nil {
		return false
	}
	certificate := r.TLS.PeerCertificates[0]
	options := x509.VerifyOptions{Roots: getAuthorities(), Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, intermediate := range r.TLS.PeerCertificates[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err := certificate.Verify(options)
	return err == nil
}

// isTrustedHost reports whether certificate, which the caller has verified, is valid for a server in the cell map.
func (s *Server) isTrustedHost(certificate *x509.Certificate) bool {
	for _, server := range s.options.Ownership.ListTrustedServers() {
		if parsed, err := url.Parse(server); err == nil && certificate.VerifyHostname(parsed.Hostname()) == nil {
			return true
		}
	}
	return false
}

func getBearerSecret(r *http.Request) string {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(secret)
}

// getToken returns the request's token, or nil if the request needed none.
func getToken(r *http.Request) *security.Token {
	token, _ := r.Context().Value(tokenKey{}).(*security.Token)
	return token
}

// checkRevocation returns an error if token, which may be nil, was revoked after its request was authorized.
func (s *Server) checkRevocation(token *security.Token) error {
	if token != nil && !s.options.Tokens.Contains(token) {
		return newHTTPError(http.StatusUnauthorized, "token %q is revoked, changed or expired", token.Name)
	}
	return nil
}

// getWriteToken returns the request's token if it is limited to some clusters, and otherwise nil.
func getWriteToken(r *http.Request) *security.Token {
	if token := getToken(r); token != nil && token.Role == security.RoleWrite {
		return token
	}
	return nil
}

// checkClusterAccess returns an error unless the request's token covers all clusters.
func checkClusterAccess(r *http.Request, clusters ...string) error {
	token := getWriteToken(r)
	for _, cluster := range clusters {
		if token != nil && !token.CoversCluster(cluster) {
			return newHTTPError(http.StatusForbidden, "token %q does not cover cluster %s", token.Name, cluster)
		}
	}
	return nil
}

package security

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// Role is what a token may do.
type Role string

// The roles.
const (
	RoleWrite    Role = "write"    // send the actions and read the status of the token's clusters
	RoleRead     Role = "read"     // read everything except the configuration and backups
	RoleOperator Role = "operator" // read, and acknowledge, close and silence incidents
	RoleAdmin    Role = "admin"    // everything
)

var digestPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// Token describes a bearer token. It does not contain the secret.
type Token struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Clusters lists the cluster patterns of a write token, or limits a read token.
	Clusters []string `json:"clusters,omitempty"`
	// Tenants limits a read token. Release 0.2.0 refuses a file with this field, with Expires, or with the Clusters of a
	// read token, so it never ignores a limit.
	Tenants []string `json:"tenants,omitempty"`
	// Expires is the time from which the token is refused, or zero.
	Expires time.Time `json:"expires,omitzero"`
	// SHA256 is the hexadecimal digest of the secret. The secret is random, so it needs no salt or slow hash.
	// It is last in the file, so that a truncated copy cannot have a token without its limits.
	SHA256 string `json:"sha256"`

	// signature is set instead of SHA256 in a token that an issuer has signed.
	signature *signature
}

// CoversCluster reports whether a write token lists cluster. It is true for the other roles.
func (t *Token) CoversCluster(cluster string) bool {
	return t.Role != RoleWrite ||
		slices.ContainsFunc(t.Clusters, func(pattern string) bool { return cellmap.MatchPattern(pattern, cluster) })
}

// HasReadScope reports whether t is a read token that is limited to some tenants or clusters.
func (t *Token) HasReadScope() bool { return t.Role == RoleRead && len(t.Tenants)+len(t.Clusters) > 0 }

// CheckExpiry returns an error if t has expired.
func (t *Token) CheckExpiry() error {
	if t.Expires.IsZero() || time.Now().Before(t.Expires) {
		return nil
	}
	return fmt.Errorf("token %q expired at %s", t.Name, t.Expires.UTC().Format(time.RFC3339))
}

func (t *Token) validate() error {
	if t.Name == "" {
		return errors.New("name is missing")
	}
	if err := t.validatePermissions(); err != nil {
		return err
	}
	if !digestPattern.MatchString(t.SHA256) {
		return errors.New("sha256 must be 64 lowercase hexadecimal digits")
	}
	return nil
}

func (t *Token) validatePermissions() error {
	switch {
	case t.Role != RoleWrite && t.Role != RoleRead && t.Role != RoleOperator && t.Role != RoleAdmin:
		return fmt.Errorf("role must be %s, %s, %s or %s", RoleWrite, RoleRead, RoleOperator, RoleAdmin)
	case t.Role == RoleWrite && len(t.Clusters) == 0:
		return errors.New("a write token needs at least one cluster")
	case t.Role != RoleWrite && t.Role != RoleRead && len(t.Clusters) > 0:
		return errors.New("only a write token or a read token can be limited to clusters")
	case t.Role != RoleRead && len(t.Tenants) > 0:
		return errors.New("only a read token can be limited to tenants")
	case t.Tenants != nil && len(t.Tenants) == 0 || slices.Contains(t.Tenants, ""):
		return errors.New("tenants is empty or has an empty name: omit it to allow every tenant")
	case t.Role == RoleRead && t.Clusters != nil && len(t.Clusters) == 0:
		return errors.New("clusters is empty: omit it to allow every cluster")
	}
	for _, pattern := range t.Clusters {
		if err := cellmap.ValidatePattern(pattern); err != nil {
			return err
		}
	}
	return nil
}

func hashSecret(secret string) string {
	digest := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(digest[:])
}

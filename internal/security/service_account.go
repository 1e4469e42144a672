package security

import (
	"cmp"
	"crypto"
	"errors"
	"fmt"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// ServiceAccount lets one service account of a Kubernetes cluster write that cluster with its projected tokens.
type ServiceAccount struct {
	Cluster string `json:"cluster"`
	Issuer  string `json:"issuer"`
	// Audience defaults to "plimsoll:" and Cluster.
	Audience string `json:"audience,omitempty"`
	// Keys is the cluster's JSON Web Key Set. If it is empty, a node fetches it from Issuer, trusting CA if that is set.
	Keys      string `json:"keys,omitempty"`
	CA        string `json:"ca,omitempty"`
	Namespace string `json:"namespace"`
	Name      string `json:"name"`
}

// GetAudience returns the audience that the account's tokens must have.
func (a *ServiceAccount) GetAudience() string { return cmp.Or(a.Audience, "plimsoll:"+a.Cluster) }

// GetSubject returns the Kubernetes user name of the account.
func (a *ServiceAccount) GetSubject() string {
	return "system:serviceaccount:" + a.Namespace + ":" + a.Name
}

// listSigners validates a, and returns an identifier of each key that it trusts, or of the issuer that publishes them.
func (a *ServiceAccount) listSigners() ([]string, error) {
	if err := cellmap.ValidateName(a.Cluster); err != nil {
		return nil, fmt.Errorf("cluster: %w", err)
	}
	if a.Issuer == "" || a.Namespace == "" || a.Name == "" {
		return nil, errors.New("issuer, namespace and name are required")
	}
	if a.Keys == "" {
		if err := checkSecureURL(a.Issuer); err != nil {
			return nil, fmt.Errorf("issuer %w, so keys is required", err)
		}
		_, err := newIssuerClient(a.CA)
		return []string{a.Issuer}, err
	}
	set, err := parseKeys([]byte(a.Keys))
	if err != nil {
		return nil, fmt.Errorf("keys: %w", err)
	}
	var signers []string
	for _, key := range set.Keys {
		thumbprint, err := key.Thumbprint(crypto.SHA256)
		if err != nil {
			return nil, fmt.Errorf("keys: %w", err)
		}
		signers = append(signers, string(thumbprint))
	}
	return signers, nil
}

// validateServiceAccounts refuses two clusters with a common key, since either could sign the other's tokens.
func validateServiceAccounts(accounts []ServiceAccount, usedAudiences map[string]bool) error {
	clusterBySigner, fetchingClusterByIssuer := map[string]string{}, map[string]string{}
	for _, account := range accounts {
		if account.Keys == "" {
			fetchingClusterByIssuer[account.Issuer] = account.Cluster
		}
	}
	for index, account := range accounts {
		signers, err := account.listSigners()
		if err == nil && usedAudiences[account.GetAudience()] {
			err = fmt.Errorf("audience %q is already in use", account.GetAudience())
		}
		// Stored keys can be among those that their issuer publishes.
		if other := cmp.Or(fetchingClusterByIssuer[account.Issuer], account.Cluster); err == nil && other != account.Cluster && account.Keys != "" {
			err = fmt.Errorf("cluster %s fetches its keys from the issuer of cluster %s, so they can have the same keys: bind both with their keys", other, account.Cluster)
		}
		for _, signer := range signers {
			if other := cmp.Or(clusterBySigner[signer], account.Cluster); other != account.Cluster {
				err = fmt.Errorf("cluster %s has the same keys as cluster %s: each needs its own", account.Cluster, other)
			}
			clusterBySigner[signer] = account.Cluster
		}
		if err != nil {
			return fmt.Errorf("service_accounts[%d]: %w", index, err)
		}
		usedAudiences[account.GetAudience()] = true
	}
	return nil
}

func (a *ServiceAccount) authorize(verified *oidc.IDToken) (*Token, error) {
	if verified.Subject != a.GetSubject() {
		return nil, fmt.Errorf("%.200q %w: it is not the service account of cluster %s", verified.Subject, ErrNoRole, a.Cluster)
	}
	return &Token{Name: "cluster:" + a.Cluster, Role: RoleWrite, Clusters: []string{a.Cluster}}, nil
}

// BindServiceAccount adds account to the token file at path, or replaces that of its cluster.
func BindServiceAccount(path string, account ServiceAccount) error {
	return editTokenFile(path, true, func(file *TokenFile) error {
		file.ServiceAccounts = append(slices.DeleteFunc(file.ServiceAccounts, func(bound ServiceAccount) bool { return bound.Cluster == account.Cluster }), account)
		return nil
	})
}

// UnbindServiceAccount removes the service account of cluster from the token file at path.
func UnbindServiceAccount(path, cluster string) error {
	return editTokenFile(path, false, func(file *TokenFile) error {
		remaining := slices.DeleteFunc(file.ServiceAccounts, func(bound ServiceAccount) bool { return bound.Cluster == cluster })
		if len(remaining) == len(file.ServiceAccounts) {
			return fmt.Errorf("%s has no service account for cluster %q", path, cluster)
		}
		file.ServiceAccounts = remaining
		return nil
	})
}

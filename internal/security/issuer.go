package security

import (
	"context"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

const (
	issuerTimeout = 5 * time.Second
	// minFetchInterval bounds the requests that tokens with unknown key IDs can cause.
	minFetchInterval = 5 * time.Second
	// keyRefreshInterval is how long a key stays valid after its issuer has withdrawn it.
	keyRefreshInterval  = 5 * time.Minute
	maxIssuerReplyBytes = 1 << 20
)

// ErrIssuerUnavailable reports that a token needs a key or an endpoint that its issuer could not be asked for.
var ErrIssuerUnavailable = errors.New("the issuer is unavailable")

// issuerMetadata is what an issuer publishes. It is replaced, never modified.
type issuerMetadata struct {
	AuthorizationURL string             `json:"authorization_endpoint,omitempty"`
	TokenURL         string             `json:"token_endpoint,omitempty"`
	KeysURL          string             `json:"jwks_uri"`
	Keys             jose.JSONWebKeySet `json:"jwks"`
}

// selectKeys returns the keys that can have signed a token with keyID, which may be empty.
func (m *issuerMetadata) selectKeys(keyID string) (keys []crypto.PublicKey) {
	if m == nil {
		return nil
	}
	for _, key := range m.Keys.Keys {
		if keyID == "" || key.KeyID == keyID {
			keys = append(keys, key.Key)
		}
	}
	return keys
}

// parseKeys decodes a JSON Web Key Set. It skips the keys that are not public signing keys of a known type.
func parseKeys(content []byte) (parsed jose.JSONWebKeySet, err error) {
	var set struct{ Keys []json.RawMessage }
	if err := json.Unmarshal(content, &set); err != nil {
		return parsed, errors.New("expected a JSON Web Key Set")
	}
	for _, encoded := range set.Keys {
		var key jose.JSONWebKey
		if json.Unmarshal(encoded, &key) == nil && key.IsPublic() && key.Use != "enc" {
			parsed.Keys = append(parsed.Keys, key)
		}
	}
	if len(parsed.Keys) == 0 {
		return parsed, errors.New("the key set has no public signing key")
	}
	return parsed, nil
}

// issuer holds the keys of one signer of tokens. It keeps the last ones for as long as it cannot fetch others.
type issuer struct {
	url string
	// client is nil if the keys are in the token file.
	client *http.Client
	// cachePath, unless it is empty, keeps metadata through a restart.
	cachePath string
	metadata  atomic.Pointer[issuerMetadata]

	fetchMutex sync.Mutex
	fetchTime  time.Time
	fetchErr   error
}

// checkSecureURL allows plain HTTP only on loopback.
func checkSecureURL(text string) error {
	parsed, err := url.Parse(text)
	if err == nil {
		address, _ := netip.ParseAddr(parsed.Hostname())
		if parsed.Host != "" && (parsed.Scheme == "https" || parsed.Scheme == "http" && (address.IsLoopback() || parsed.Hostname() == "localhost")) {
			return nil
		}
	}
	return fmt.Errorf("%.200q is not an https URL", text)
}

// secureTransport applies checkSecureURL to every request, including those to redirected and discovered addresses.
type secureTransport struct{ http.RoundTripper }

func (t secureTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := checkSecureURL(r.URL.String()); err != nil {
		return nil, err
	}
	return t.RoundTripper.RoundTrip(r)
}

// newIssuerClient trusts the PEM certificates in authorities, or those of the system if it is empty.
func newIssuerClient(authorities string) (*http.Client, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if authorities != "" {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(authorities)) {
			return nil, errors.New("ca has no PEM certificate")
		}
	}
	return &http.Client{Transport: secureTransport{transport}, Timeout: issuerTimeout}, nil
}

// newRemoteIssuer starts with the keys that an earlier process has left in cacheDirectory, which may be empty.
func newRemoteIssuer(issuerURL, authorities, cacheDirectory string) (*issuer, error) {
	client, err := newIssuerClient(authorities)
	if err != nil {
		return nil, err
	}
	created := &issuer{url: issuerURL, client: client}
	if cacheDirectory != "" {
		created.cachePath = filepath.Join(cacheDirectory, hashSecret(issuerURL)+".json")
		var cached issuerMetadata
		if content, err := os.ReadFile(created.cachePath); err == nil && json.Unmarshal(content, &cached) == nil {
			created.metadata.Store(&cached)
		}
	}
	return created, nil
}

// hasKeyFor reports whether m has the key of token, or any key if token is nil. Without a key ID, only the signature tells.
func (m *issuerMetadata) hasKeyFor(token *jwt.JSONWebToken) bool {
	if token == nil {
		return len(m.selectKeys("")) > 0
	}
	keyID := token.Headers[0].KeyID
	return slices.ContainsFunc(m.selectKeys(keyID), func(key crypto.PublicKey) bool { return keyID != "" || token.Claims(key) == nil })
}

// getMetadata returns the known metadata if it has the key of token, which can be nil, and otherwise asks the issuer first.
func (i *issuer) getMetadata(token *jwt.JSONWebToken) (*issuerMetadata, error) {
	if known := i.metadata.Load(); i.client == nil || known.hasKeyFor(token) {
		return known, nil
	}
	err := i.refresh(minFetchInterval)
	if known := i.metadata.Load(); err == nil || known.hasKeyFor(token) {
		return known, nil
	}
	return nil, fmt.Errorf("%w: %w", ErrIssuerUnavailable, err)
}

// refresh fetches the metadata unless the last attempt is younger than maxAge, or than minFetchInterval if it failed.
// It returns the error of the last attempt.
func (i *issuer) refresh(maxAge time.Duration) error {
	i.fetchMutex.Lock()
	defer i.fetchMutex.Unlock()
	if age := time.Since(i.fetchTime); age >= maxAge || i.fetchErr != nil && age >= minFetchInterval {
		i.fetchErr = i.fetchMetadata()
		i.fetchTime = time.Now()
	}
	return i.fetchErr
}

func (i *issuer) fetchMetadata() error {
	// The result serves every waiting request, so none of them may cancel it.
	ctx, cancel := context.WithTimeout(oidc.ClientContext(context.Background(), i.client), issuerTimeout)
	defer cancel()
	var fetched issuerMetadata
	provider, err := oidc.NewProvider(ctx, i.url)
	if err == nil {
		err = provider.Claims(&fetched)
	}
	if err == nil {
		fetched.Keys, err = i.fetchKeys(ctx, fetched.KeysURL)
	}
	if err != nil {
		return fmt.Errorf("fetch the keys of %s: %.300s", i.url, err.Error())
	}
	if !reflect.DeepEqual(i.metadata.Load(), &fetched) { // A new pointer makes every token be verified again.
		i.metadata.Store(&fetched)
	}
	if err := i.writeCache(&fetched); err != nil {
		return fmt.Errorf("store the keys of %s: %w", i.url, err)
	}
	return nil
}

func (i *issuer) fetchKeys(ctx context.Context, keysURL string) (keys jose.JSONWebKeySet, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, keysURL, nil)
	if err != nil {
		return keys, err
	}
	response, err := i.client.Do(request)
	if err != nil {
		return keys, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return keys, fmt.Errorf("%s answered %s", keysURL, response.Status)
	}
	content, err := io.ReadAll(io.LimitReader(response.Body, maxIssuerReplyBytes))
	if err != nil {
		return keys, err
	}
	return parseKeys(content)
}

func (i *issuer) writeCache(metadata *issuerMetadata) error {
	if i.cachePath == "" {
		return nil
	}
	content, err := json.Marshal(metadata)
	if err != nil {
		return err
	}
	if stored, _ := os.ReadFile(i.cachePath); string(stored) == string(content) {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(i.cachePath), 0o700); err != nil {
		return err
	}
	return replaceFile(i.cachePath, content, 0o600)
}

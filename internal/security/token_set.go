package security

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"
)

// TokenSet authenticates secrets against a token file.
type TokenSet struct {
	watchedFiles[tokenState]
	keyCacheDirectory string
}

// tokenState is one content of the token file.
type tokenState struct {
	tokenByDigest map[string]*Token
	provider      *provider
	audiences     map[string]*audience
	// remoteIssuers has those whose keys are fetched, by URL and authorities. The next content takes them over.
	remoteIssuers map[[2]string]*issuer

	verifiedMutex sync.RWMutex
	// verified has the signed tokens that have been accepted, by digest.
	verified map[string]*Token
}

// LoadTokenSet reads the token file at path. Call Watch to keep the set up to date.
func LoadTokenSet(path string) (*TokenSet, error) { return LoadTokenSetWithKeyCache(path, "") }

// LoadTokenSetWithKeyCache is LoadTokenSet for a node, which keeps fetched keys in keyCacheDirectory, so that it can
// restart while an issuer is unreachable.
func LoadTokenSetWithKeyCache(path, keyCacheDirectory string) (*TokenSet, error) {
	set := &TokenSet{keyCacheDirectory: keyCacheDirectory}
	set.paths = []string{path}
	set.parse = func(contents [][]byte) (*tokenState, error) {
		file, err := parseTokenFile(path, contents[0])
		if err != nil {
			return nil, err
		}
		if file.Tokens == nil && file.Provider == nil && file.ServiceAccounts == nil && set.value.Load() != nil {
			// A file is empty while it is being copied.
			return nil, fmt.Errorf("token file %s is empty: write \"tokens: []\" to revoke every token", path)
		}
		return set.buildState(file)
	}
	if _, err := set.reload(); err != nil {
		return nil, err
	}
	return set, nil
}

func (s *TokenSet) buildState(file *TokenFile) (*tokenState, error) {
	state := &tokenState{
		tokenByDigest: map[string]*Token{}, provider: file.Provider, audiences: map[string]*audience{},
		remoteIssuers: map[[2]string]*issuer{}, verified: map[string]*Token{},
	}
	for index := range file.Tokens {
		state.tokenByDigest[file.Tokens[index].SHA256] = &file.Tokens[index]
	}
	if file.Provider != nil {
		signer, err := s.addRemoteIssuer(state, file.Provider.Issuer, file.Provider.CA)
		if err != nil {
			return nil, fmt.Errorf("token file %s: oidc: %w", s.paths[0], err)
		}
		state.audiences[file.Provider.ClientID] = &audience{signer, file.Provider.authorize}
	}
	for _, account := range file.ServiceAccounts {
		signer, metadata := &issuer{url: account.Issuer}, &issuerMetadata{}
		var err error
		if account.Keys == "" {
			signer, err = s.addRemoteIssuer(state, account.Issuer, account.CA)
		} else {
			metadata.Keys, err = parseKeys([]byte(account.Keys))
			signer.metadata.Store(metadata)
		}
		if err != nil {
			return nil, fmt.Errorf("token file %s: cluster %s: %w", s.paths[0], account.Cluster, err)
		}
		state.audiences[account.GetAudience()] = &audience{signer, account.authorize}
	}
	return state, nil
}

func (s *TokenSet) addRemoteIssuer(state *tokenState, issuerURL, authorities string) (signer *issuer, err error) {
	key := [2]string{issuerURL, authorities}
	if previous := s.value.Load(); previous != nil && state.remoteIssuers[key] == nil {
		state.remoteIssuers[key] = previous.remoteIssuers[key]
	}
	if state.remoteIssuers[key] == nil {
		state.remoteIssuers[key], err = newRemoteIssuer(issuerURL, authorities, s.keyCacheDirectory)
	}
	return state.remoteIssuers[key], err
}

// Watch reloads the file, and refreshes the keys of its issuers, until ctx ends. So a node has the keys before a
// failover gives it their tokens.
func (s *TokenSet) Watch(ctx context.Context, logger *slog.Logger) {
	go s.watchedFiles.Watch(ctx, logger)
	var failingURLs sync.Map
	for ticks := time.Tick(minFetchInterval); ; {
		var fetches sync.WaitGroup
		for _, signer := range s.value.Load().remoteIssuers {
			fetches.Go(func() {
				if err := signer.refresh(keyRefreshInterval); err == nil {
					failingURLs.Delete(signer.url)
				} else if _, isLogged := failingURLs.LoadOrStore(signer.url, true); !isLogged {
					logger.Warn("cannot refresh an issuer's keys; the known ones stay in force", "error", err)
				}
			})
		}
		fetches.Wait()
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// Authenticate is Verify without the reason of a refusal, for which it returns nil.
func (s *TokenSet) Authenticate(secret string) *Token {
	token, _ := s.Verify(context.Background(), secret)
	return token
}

// Verify returns the static or signed token of secret. An error other than ErrNoRole and ErrIssuerUnavailable means that
// secret is not valid. It looks up the digest, so its timing reveals nothing about a static secret.
func (s *TokenSet) Verify(ctx context.Context, secret string) (token *Token, err error) {
	if secret == "" {
		return nil, errUnknownToken
	}
	state, digest := s.value.Load(), hashSecret(secret)
	if token = state.tokenByDigest[digest]; token == nil {
		if token, err = state.verifySignedToken(ctx, secret, digest); err != nil {
			return nil, err
		}
	}
	if err := token.CheckExpiry(); err != nil {
		return nil, err
	}
	return token, nil
}

// IsUnchanged reports whether token has not expired, and neither the file nor its keys have changed since Verify returned it.
func (s *TokenSet) IsUnchanged(token *Token) bool {
	state := s.value.Load()
	if signed := token.signature; signed != nil {
		return signed.state == state && signed.metadata == signed.issuer.metadata.Load() && token.CheckExpiry() == nil
	}
	return state.tokenByDigest[token.SHA256] == token && token.CheckExpiry() == nil
}

// Contains reports whether token, which Verify returned, is still valid with the same role and read scope.
func (s *TokenSet) Contains(token *Token) bool {
	if s.IsUnchanged(token) {
		return true
	}
	current := s.value.Load().tokenByDigest[token.SHA256]
	if token.signature != nil {
		current = s.Authenticate(token.signature.secret)
	}
	return current != nil && current.Role == token.Role && current.CheckExpiry() == nil &&
		(token.Role != RoleRead || slices.Equal(current.Tenants, token.Tenants) && slices.Equal(current.Clusters, token.Clusters))
}

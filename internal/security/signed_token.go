package security

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// maxVerifiedTokens bounds the cache of verified tokens.
const maxVerifiedTokens = 50_000

// signatureAlgorithms has only asymmetric ones, since a node knows only public keys.
var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// ErrNoRole reports a valid token of an identity that the token file gives no role.
var ErrNoRole = errors.New("has no role")

var errUnknownToken = errors.New("the bearer token is unknown or revoked")

// audience accepts the signed tokens of one issuer for one audience.
type audience struct {
	issuer *issuer
	// authorize returns the name and the permissions of a verified token.
	authorize func(*oidc.IDToken) (*Token, error)
}

// signature records what a signed token was verified against.
type signature struct {
	secret   string
	state    *tokenState
	issuer   *issuer
	metadata *issuerMetadata
}

// verifySignedToken checks the signature of secret only at its first use, and after a change of the keys or of the file.
func (s *tokenState) verifySignedToken(ctx context.Context, secret, digest string) (*Token, error) {
	s.verifiedMutex.RLock()
	token := s.verified[digest]
	s.verifiedMutex.RUnlock()
	if token != nil && token.signature.metadata == token.signature.issuer.metadata.Load() {
		return token, nil
	}
	token, err := s.checkSignature(ctx, secret)
	if err != nil {
		return nil, err
	}
	s.verifiedMutex.Lock()
	defer s.verifiedMutex.Unlock()
	if len(s.verified) >= maxVerifiedTokens {
		clear(s.verified)
	}
	s.verified[digest] = token
	return token, nil
}

func (s *tokenState) checkSignature(ctx context.Context, secret string) (*Token, error) {
	parsed, err := jwt.ParseSigned(secret, signatureAlgorithms)
	var unverified jwt.Claims
	if err != nil || len(s.audiences) == 0 || parsed.UnsafeClaimsWithoutVerification(&unverified) != nil {
		return nil, errUnknownToken
	}
	index := slices.IndexFunc(unverified.Audience, func(name string) bool { return s.audiences[name] != nil })
	if index < 0 {
		return nil, fmt.Errorf("the token file accepts no token for the audience %.100q", []string(unverified.Audience))
	}
	name, keyID := unverified.Audience[index], parsed.Headers[0].KeyID
	accepted := s.audiences[name]
	metadata, err := accepted.issuer.getMetadata(parsed)
	if err != nil {
		return nil, err
	}
	keys := metadata.selectKeys(keyID)
	if len(keys) == 0 {
		return nil, fmt.Errorf("the token is signed by key %.100q, which is not a key of the audience %q", keyID, name)
	}
	settings := &oidc.Config{ClientID: name}
	for _, algorithm := range signatureAlgorithms {
		settings.SupportedSigningAlgs = append(settings.SupportedSigningAlgs, string(algorithm))
	}
	verified, err := oidc.NewVerifier(accepted.issuer.url, &oidc.StaticKeySet{PublicKeys: keys}, settings).Verify(ctx, secret)
	if err != nil {
		return nil, fmt.Errorf("the token for the audience %q is invalid: %.300s", name, err.Error())
	}
	token, err := accepted.authorize(verified)
	if err != nil {
		return nil, err
	}
	token.Expires, token.signature = verified.Expiry, &signature{secret, s, accepted.issuer, metadata}
	return token, nil
}

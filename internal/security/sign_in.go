package security

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/oauth2"

	"github.com/to-harbor/plimsoll/api"
)

// ErrNoProvider reports that the token file has no section oidc.
var ErrNoProvider = errors.New("the node has no OpenID Connect provider: its token file lacks the section oidc")

// provider is the section oidc of the token file.
type provider struct {
	Issuer   string `json:"issuer"`
	ClientID string `json:"client_id"`
	// ClientSecretFile is read for each sign-in. It is empty for a public client.
	ClientSecretFile string `json:"client_secret_file,omitempty"`
	// CA has PEM certificates that replace the system's authorities.
	CA          string      `json:"ca,omitempty"`
	Scopes      []string    `json:"scopes,omitempty"`
	NameClaim   string      `json:"name_claim,omitempty"`
	GroupsClaim string      `json:"groups_claim,omitempty"`
	Groups      []groupRole `json:"groups"`
}

// groupRole gives a role to the members of a group. The role is last, so that a truncated file grants no more than the whole.
type groupRole struct {
	Group    string   `json:"group"`
	Clusters []string `json:"clusters,omitempty"`
	Tenants  []string `json:"tenants,omitempty"`
	Role     Role     `json:"role"`
}

func (g *groupRole) newToken(name string) *Token {
	return &Token{Name: name, Role: g.Role, Clusters: g.Clusters, Tenants: slices.Clone(g.Tenants)}
}

func (p *provider) validate() error {
	if err := checkSecureURL(p.Issuer); err != nil {
		return fmt.Errorf("issuer: %w", err)
	}
	if p.ClientID == "" || len(p.Groups) == 0 {
		return errors.New("client_id and groups are required")
	}
	for index, mapped := range p.Groups {
		if mapped.Group == "" {
			return fmt.Errorf("groups[%d]: group is missing", index)
		}
		if err := mapped.newToken("").validatePermissions(); err != nil {
			return fmt.Errorf("groups[%d]: %w", index, err)
		}
	}
	return nil
}

// authorize applies the first entry for a group of the user. Later entries for other tenants of the same clusters add those.
func (p *provider) authorize(verified *oidc.IDToken) (*Token, error) {
	var claims map[string]any
	if err := verified.Claims(&claims); err != nil {
		return nil, err
	}
	if party, hasParty := claims["azp"]; hasParty && party != p.ClientID {
		return nil, fmt.Errorf("the token was issued to the client %.100q, expected %q", fmt.Sprint(party), p.ClientID)
	}
	nameClaim, groupsClaim := cmp.Or(p.NameClaim, "email"), cmp.Or(p.GroupsClaim, "groups")
	name, _ := claims[nameClaim].(string)
	if name == "" || nameClaim == "email" && fmt.Sprint(claims["email_verified"]) == "false" {
		name = verified.Subject
	}
	groups, isList := claims[groupsClaim].([]any)
	if !isList {
		groups = []any{claims[groupsClaim]}
	}
	var token *Token
	for _, mapped := range p.Groups {
		switch {
		case !slices.Contains(groups, any(mapped.Group)):
		case token == nil:
			token = mapped.newToken("oidc:" + name)
		case len(token.Tenants) > 0 && slices.Equal(token.Clusters, mapped.Clusters):
			token.Tenants = append(token.Tenants, mapped.Tenants...)
		}
	}
	if token == nil {
		return nil, fmt.Errorf("user %.200q %w: the token file maps no group in the claim %q", name, ErrNoRole, groupsClaim)
	}
	return token, nil
}

func (s *tokenState) newOAuthConfig(redirectURI string) (*oauth2.Config, *http.Client, error) {
	if s.provider == nil {
		return nil, nil, ErrNoProvider
	}
	signer := s.audiences[s.provider.ClientID].issuer
	metadata, err := signer.getMetadata(nil)
	if err != nil {
		return nil, nil, err
	}
	if err := checkSecureURL(metadata.AuthorizationURL); err != nil {
		return nil, nil, fmt.Errorf("%w: its authorization_endpoint %w", ErrIssuerUnavailable, err)
	}
	settings := &oauth2.Config{
		ClientID: s.provider.ClientID, RedirectURL: redirectURI, Scopes: []string{oidc.ScopeOpenID},
		Endpoint: oauth2.Endpoint{AuthURL: metadata.AuthorizationURL, TokenURL: metadata.TokenURL, AuthStyle: oauth2.AuthStyleInParams},
	}
	scopes := s.provider.Scopes
	if scopes == nil {
		scopes = []string{"email", "groups", oidc.ScopeOfflineAccess}
	}
	settings.Scopes = append(settings.Scopes, slices.DeleteFunc(slices.Clone(scopes), func(scope string) bool { return scope == oidc.ScopeOpenID })...)
	if s.provider.ClientSecretFile != "" {
		settings.Endpoint.AuthStyle = oauth2.AuthStyleAutoDetect
		if settings.ClientSecret, err = ReadSecretFile(s.provider.ClientSecretFile); err != nil {
			return nil, nil, fmt.Errorf("%w: oidc.client_secret_file: %w", ErrIssuerUnavailable, err)
		}
	}
	return settings, signer.client, nil
}

// BeginSignIn starts the authorization code flow with PKCE. The client keeps its state, so any node can finish it.
// With an empty redirectURI it returns only the issuer.
func (s *TokenSet) BeginSignIn(redirectURI string) (api.SignIn, error) {
	state := s.value.Load()
	if state.provider == nil {
		return api.SignIn{}, nil
	}
	signIn := api.SignIn{Issuer: state.provider.Issuer}
	if redirectURI == "" {
		return signIn, nil
	}
	settings, _, err := state.newOAuthConfig(redirectURI)
	if err != nil {
		return signIn, err
	}
	signIn.State, signIn.Verifier = rand.Text(), oauth2.GenerateVerifier()
	signIn.URL = settings.AuthCodeURL(signIn.State, oauth2.S256ChallengeOption(signIn.Verifier))
	return signIn, nil
}

func isTransientStatus(code int) bool {
	return code >= http.StatusInternalServerError || code == http.StatusTooManyRequests || code == http.StatusRequestTimeout
}

// readUnverifiedExpiry returns the expiry that secret states, or the zero time.
func readUnverifiedExpiry(secret string) time.Time {
	var claims jwt.Claims
	if parsed, err := jwt.ParseSigned(secret, signatureAlgorithms); err != nil || parsed.UnsafeClaimsWithoutVerification(&claims) != nil {
		return time.Time{}
	}
	return claims.Expiry.Time()
}

// CreateSession redeems a code or a refresh token at the provider, and verifies the resulting ID token.
func (s *TokenSet) CreateSession(ctx context.Context, request api.SessionRequest) (api.Session, error) {
	settings, client, err := s.value.Load().newOAuthConfig(request.RedirectURI)
	if err != nil {
		return api.Session{}, err
	}
	ctx = oidc.ClientContext(ctx, client)
	var granted *oauth2.Token
	switch {
	case request.RefreshToken != "":
		granted, err = settings.TokenSource(ctx, &oauth2.Token{RefreshToken: request.RefreshToken}).Token()
	case request.Code != "" && request.Verifier != "" && request.RedirectURI != "":
		granted, err = settings.Exchange(ctx, request.Code, oauth2.VerifierOption(request.Verifier))
	default:
		return api.Session{}, errors.New("expected refresh_token, or code, verifier and redirect_uri")
	}
	if refusal, isRefusal := errors.AsType[*oauth2.RetrieveError](err); isRefusal && !isTransientStatus(refusal.Response.StatusCode) {
		return api.Session{}, fmt.Errorf("the provider refused the sign-in: %.100s %.300s", cmp.Or(refusal.ErrorCode, refusal.Response.Status), refusal.ErrorDescription)
	}
	if err != nil {
		return api.Session{}, fmt.Errorf("%w: %.300s", ErrIssuerUnavailable, err.Error())
	}
	secret, _ := granted.Extra("id_token").(string)
	if secret == "" {
		return api.Session{}, errors.New("the provider's reply has no id_token")
	}
	token, err := s.Verify(ctx, secret)
	if errors.Is(err, ErrIssuerUnavailable) && request.RefreshToken != "" {
		// The provider may have consumed the former refresh token. Every request verifies the ID token by itself.
		return api.Session{Token: secret, RefreshToken: granted.RefreshToken, Expires: readUnverifiedExpiry(secret)}, nil
	}
	if err != nil {
		return api.Session{}, err
	}
	return api.Session{Token: secret, RefreshToken: granted.RefreshToken, Name: token.Name, Role: string(token.Role), Expires: token.Expires}, nil
}

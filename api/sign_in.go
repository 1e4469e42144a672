package api

import "time"

// SignIn is the reply of GET /v1/sign-in. It is empty if the node has no OpenID Connect provider.
type SignIn struct {
	Issuer string `json:"issuer,omitempty"`
	// URL is the provider's page, which redirects to the request's redirect_uri with a code and State.
	URL   string `json:"url,omitempty"`
	State string `json:"state,omitempty"`
	// Verifier is the PKCE secret that the client must send with the code.
	Verifier string `json:"verifier,omitempty"`
}

// SessionRequest is the body of POST /v1/sign-in. It has either RefreshToken or the three other fields.
type SessionRequest struct {
	Code         string `json:"code,omitempty"`
	Verifier     string `json:"verifier,omitempty"`
	RedirectURI  string `json:"redirect_uri,omitempty"`
	RefreshToken string `json:"refresh_token,omitempty"`
}

// Session is the reply of POST /v1/sign-in.
type Session struct {
	// Token is the provider's ID token, which every node accepts as a bearer token.
	Token        string `json:"token"`
	RefreshToken string `json:"refresh_token,omitempty"`
	// Name and Role are empty after a renewal for which the node could not fetch the provider's key.
	Name    string    `json:"name"`
	Role    string    `json:"role"`
	Expires time.Time `json:"expires"`
}

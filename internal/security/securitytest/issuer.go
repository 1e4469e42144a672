// Package securitytest runs an OpenID Connect provider on loopback. It also stands in for the issuer of a Kubernetes cluster.
package securitytest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"html"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"
)

// ClientID is the only client of an Issuer.
const ClientID = "plimsoll"

// Claims are those of a token.
type Claims map[string]any

// Issuer has the users "ada" in the group sre, "grace" in the group acme, and "guest" in no group.
type Issuer struct {
	URL string
	// IsDown makes every request fail.
	IsDown atomic.Bool
	// ForcedStatusCodes has the status code with which each of its paths fails.
	ForcedStatusCodes sync.Map
	// OmitsKeyID applies from the next ReplaceKey.
	OmitsKeyID bool
	// RequestCount counts all requests.
	RequestCount atomic.Int64

	t   testing.TB
	key atomic.Pointer[jose.JSONWebKey]
	// grants has the url.Values of the authorization request for each unused code and refresh token.
	grants sync.Map
}

var groupsByUser = map[string][]string{"ada": {"sre"}, "grace": {"acme"}, "guest": nil}

// StartIssuer returns an issuer that ends with the test.
func StartIssuer(t testing.TB) *Issuer {
	issuer, mux := &Issuer{t: t}, http.NewServeMux()
	issuer.ReplaceKey()
	mux.HandleFunc("GET /.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, http.StatusOK, Claims{
			"issuer": issuer.URL, "jwks_uri": issuer.URL + "/keys", "authorization_endpoint": issuer.URL + "/authorize", "token_endpoint": issuer.URL + "/token",
		})
	})
	mux.HandleFunc("GET /keys", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, issuer.FormatKeys()) })
	mux.HandleFunc("GET /authorize", issuer.authorizeUser)
	mux.HandleFunc("POST /token", issuer.redeemGrant)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if issuer.RequestCount.Add(1); issuer.IsDown.Load() {
			panic(http.ErrAbortHandler)
		}
		if code, isForced := issuer.ForcedStatusCodes.Load(r.URL.Path); isForced {
			w.WriteHeader(code.(int))
			return
		}
		mux.ServeHTTP(w, r)
	}))
	issuer.URL = "http://" + server.Listener.Addr().String()
	server.Start()
	t.Cleanup(server.Close)
	return issuer
}

func writeJSON(w http.ResponseWriter, code int, document Claims) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(document) // After a write error there is no client to tell.
}

// FormatProvider returns a section oidc of a token file, which makes sre operators and limits acme to its tenant.
func (i *Issuer) FormatProvider() string {
	return fmt.Sprintf("oidc: {issuer: %q, client_id: %s, groups: [{group: sre, role: operator}, {group: acme, tenants: [acme], role: read}]}\n", i.URL, ClientID)
}

// ReplaceKey withdraws the signing key, and publishes a new one.
func (i *Issuer) ReplaceKey() {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(i.t, err)
	keyID := rand.Text()
	if i.OmitsKeyID {
		keyID = ""
	}
	i.key.Store(&jose.JSONWebKey{Key: key, KeyID: keyID, Use: "sig"})
}

// FormatKeys returns the JSON Web Key Set.
func (i *Issuer) FormatKeys() string {
	content, err := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{i.key.Load().Public()}})
	require.NoError(i.t, err)
	return string(content)
}

// SignToken returns a token of the issuer that is valid for an hour, unless claims says otherwise.
func (i *Issuer) SignToken(claims Claims) string {
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: i.key.Load()}, nil)
	require.NoError(i.t, err)
	merged := map[string]any{"iss": i.URL, "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(merged, claims)
	token, err := jwt.Signed(signer).Claims(merged).Serialize()
	require.NoError(i.t, err)
	return token
}

// IssueRefreshToken returns a refresh token of user, which is valid once.
func (i *Issuer) IssueRefreshToken(user string) string {
	refreshToken := rand.Text()
	i.grants.Store(refreshToken, url.Values{"user": {user}})
	return refreshToken
}

// authorizeUser shows a link for each user, and redirects once the parameter user selects one.
func (i *Issuer) authorizeUser(w http.ResponseWriter, r *http.Request) {
	request := r.URL.Query()
	reply := url.Values{"state": {request.Get("state")}, "code": {rand.Text()}}
	switch _, isKnown := groupsByUser[request.Get("user")]; {
	case request.Get("client_id") != ClientID || request.Get("response_type") != "code" || request.Get("code_challenge_method") != "S256":
		http.Error(w, "invalid authorization request", http.StatusBadRequest)
		return
	case !request.Has("user"):
		w.Header().Set("Content-Type", "text/html")
		for _, user := range []string{"ada", "grace", "guest", "cancel"} {
			fmt.Fprintf(w, `<p><a id="%[1]s" href="%[2]s&amp;user=%[1]s">Continue as %[1]s</a>`, user, html.EscapeString(r.URL.RequestURI()))
		}
		return
	case isKnown:
		i.grants.Store(reply.Get("code"), request)
	default:
		reply = url.Values{"state": reply["state"], "error": {"access_denied"}}
	}
	http.Redirect(w, r, request.Get("redirect_uri")+"?"+reply.Encode(), http.StatusFound)
}

func (i *Issuer) redeemGrant(w http.ResponseWriter, r *http.Request) {
	stored, isKnown := i.grants.LoadAndDelete(r.FormValue("code") + r.FormValue("refresh_token"))
	request, _ := stored.(url.Values)
	hasProof := oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) == request.Get("code_challenge") && r.FormValue("redirect_uri") == request.Get("redirect_uri")
	if !isKnown || r.FormValue("client_id") != ClientID || r.FormValue("code") != "" && !hasProof {
		writeJSON(w, http.StatusBadRequest, Claims{"error": "invalid_grant"})
		return
	}
	user, refreshToken := request.Get("user"), rand.Text()
	i.grants.Store(refreshToken, request)
	writeJSON(w, http.StatusOK, Claims{
		"access_token": rand.Text(), "token_type": "Bearer", "refresh_token": refreshToken,
		"id_token": i.SignToken(Claims{"aud": ClientID, "sub": user, "email": user + "@example.com", "groups": groupsByUser[user]}),
	})
}

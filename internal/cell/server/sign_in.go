package server

import (
	"errors"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/security"
)

// maxSignIns bounds the requests without a token that wait for the provider.
const maxSignIns = 64

func (s *Server) limitSignIns(handle handler) handler {
	return limitRequestCount(&s.signInCount, maxSignIns, "sign-ins", handle)
}

// describeTokenError gives an error of package security its status code, which is defaultCode for an invalid credential.
func describeTokenError(err error, defaultCode int) error {
	code := defaultCode
	switch {
	case errors.Is(err, security.ErrIssuerUnavailable):
		code = http.StatusServiceUnavailable // Another node may have the key.
	case errors.Is(err, security.ErrNoRole):
		code = http.StatusForbidden
	case errors.Is(err, security.ErrNoProvider):
		code = http.StatusNotFound
	}
	return &httpError{code, err}
}

func (s *Server) getSignIn(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	redirectURI := p.getString("redirect_uri")
	if err := p.check(); err != nil {
		return err
	}
	if s.options.Tokens == nil {
		return writeJSON(w, api.SignIn{})
	}
	signIn, err := s.options.Tokens.BeginSignIn(redirectURI)
	if err != nil {
		return describeTokenError(err, http.StatusBadRequest)
	}
	return writeJSON(w, signIn)
}

func (s *Server) postSignIn(w http.ResponseWriter, r *http.Request) error {
	var request api.SessionRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	if s.options.Tokens == nil {
		return describeTokenError(security.ErrNoProvider, http.StatusBadRequest)
	}
	session, err := s.options.Tokens.CreateSession(r.Context(), request)
	if err != nil {
		return describeTokenError(err, http.StatusBadRequest)
	}
	return writeJSON(w, session)
}

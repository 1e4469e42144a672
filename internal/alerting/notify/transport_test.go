package notify

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
)

func TestHTTPTransportSignsFollowsNoRedirectAndHidesTheURL(t *testing.T) {
	const signingKey = "whsec_dGVzdC1rZXktb2YtMjQtYnl0ZXMtLi4u"
	verifier, err := standardwebhooks.NewWebhook(signingKey)
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		assert.NoError(t, verifier.Verify(body, r.Header))
		assert.Equal(t, "Bearer "+signingKey, r.Header.Get("Authorization"))
		http.Redirect(w, r, "/elsewhere", http.StatusFound)
	}))
	directory := t.TempDir()
	transport := NewHTTPTransport(directory)
	settings := &config.Config{Receivers: []config.Receiver{newWebhookReceiver("pager", "")}}
	settings.Receivers[0].BearerTokenSecret = "key"
	require.ErrorContains(t, transport.CheckSecrets(settings), "receiver pager")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "key"), []byte(signingKey+"\r\n"), 0o600))
	require.NoError(t, transport.CheckSecrets(settings))

	send := func() Reply {
		replies := make(chan Reply, 1)
		request := Request{Endpoint: settings.ListEndpoints()[0], URL: server.URL + "/url-secret", Body: []byte("{}"), MessageID: "id", Time: time.Now()}
		transport.Send(request, func(reply Reply) { replies <- reply })
		return <-replies
	}
	require.Equal(t, http.StatusFound, send().StatusCode)
	server.Close()
	err = send().Err
	require.Error(t, err)
	require.NotContains(t, err.Error(), "url-secret")
}

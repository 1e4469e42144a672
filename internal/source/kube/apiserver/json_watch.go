package apiserver

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/rest"
)

// jsonWatch is a watch of unstructured objects. That of the dynamic client waits while the API server answers status 429, and does
// not show whether its response ended or its connection broke.
type jsonWatch struct {
	*watch.StreamWatcher
	body    io.ReadCloser
	decoder *json.Decoder
	// isComplete reports that the response has ended after a whole event.
	isComplete atomic.Bool
}

func openJSONWatch(ctx context.Context, request *rest.Request) (watch.Interface, error) {
	body, err := request.SetHeader("Accept", runtime.ContentTypeJSON).Stream(ctx)
	if err != nil {
		return nil, err
	}
	w := &jsonWatch{body: body, decoder: json.NewDecoder(body)}
	w.StreamWatcher = watch.NewStreamWatcher(w, apierrors.NewClientErrorReporter(http.StatusInternalServerError, http.MethodGet, "ClientWatchDecoding"))
	return w, nil
}

// Decode implements watch.Decoder.
func (w *jsonWatch) Decode() (watch.EventType, runtime.Object, error) {
	var event metav1.WatchEvent
	if err := w.decoder.Decode(&event); err != nil {
		w.isComplete.Store(errors.Is(err, io.EOF))
		return "", nil, err
	}
	object := &unstructured.Unstructured{}
	if err := object.UnmarshalJSON(event.Object.Raw); err != nil {
		return "", nil, err
	}
	return watch.EventType(event.Type), object, nil
}

// Close implements watch.Decoder.
func (w *jsonWatch) Close() { _ = w.body.Close() }

package apiserver

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// expiryEventTimeout is how long VerifySchema waits for status 410, which directly follows the header of a watch's response.
const expiryEventTimeout = 250 * time.Millisecond

var _ commit.DefaultingSource = (*Source)(nil)

// VerifySchema implements commit.DefaultingSource. The API server loads a schema together with a new watch cache, which has no
// history from before the definition's commit.
func (s *Source) VerifySchema(ctx context.Context, kind *commit.Kind, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	options := metav1.ListOptions{Watch: true, ResourceVersion: strconv.FormatInt(revision-1, 10)}
	watcher, err := s.newProtobufRequest(kind, options).SetHeader("Accept", runtime.ContentTypeJSON).MaxRetries(0).Watch(ctx)
	if err == nil {
		defer watcher.Stop()
		select {
		case event := <-watcher.ResultChan():
			if event.Type == watch.Error && isExpired(apierrors.FromObject(event.Object)) {
				return nil
			}
		case <-time.After(expiryEventTimeout):
		}
		return fmt.Errorf("%w: %s has a schema from before revision %d", commit.ErrNotServed, kind, revision)
	}
	// A cache that is still being filled is new too.
	if isExpired(err) || isInitializing(err) {
		return nil
	}
	if err = classifyError(kind, err); errors.Is(err, commit.ErrNotServed) {
		err = s.classifyUnservedKind(ctx, kind, revision, err)
	}
	return fmt.Errorf("watch %s: %w", kind, err)
}

// ReadDefaults implements commit.DefaultingSource.
func (s *Source) ReadDefaults(ctx context.Context, kind *commit.Kind) (commit.Defaults, error) {
	definition, found, err := s.readDefinition(ctx, kind)
	if !found {
		return kind.Defaults, err
	}
	return commit.ParseDefaults(definition), nil
}

// readDefinition returns the newest definition of kind. It lists, because the agent may lack the verb get.
func (s *Source) readDefinition(ctx context.Context, kind *commit.Kind) (definition commit.Object, found bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, listPageTimeout)
	defer cancel()
	selector := fields.OneTermEqualSelector(metav1.ObjectNameField, kind.String())
	list, err := s.jsonClient.Resource(commit.Definitions.Resource).List(ctx, metav1.ListOptions{FieldSelector: selector.String()})
	if err != nil {
		return nil, false, fmt.Errorf("read the definition of %s: %w", kind, err)
	}
	if len(list.Items) == 0 {
		return nil, false, nil
	}
	return &list.Items[0], true, nil
}

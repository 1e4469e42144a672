package apiserver

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/util/retry"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file reads the objects at exactly one revision.

const (
	listPageTimeout = time.Minute
	// maxURLValueBytes bounds a name or continue token in a URL. The names of RBAC objects have no limit, but a URL has one.
	maxURLValueBytes = 2048
)

// listRequest is an exact list of one kind.
type listRequest struct {
	kind *commit.Kind
	// namespace is empty for all.
	namespace      string
	options        metav1.ListOptions
	isMetadataOnly bool
}

func newExactOptions(revision, limit int64) metav1.ListOptions {
	return metav1.ListOptions{Limit: limit, ResourceVersion: strconv.FormatInt(revision, 10), ResourceVersionMatch: metav1.ResourceVersionMatchExact}
}

// newNameOptions selects one object. Only a list can do that at a past revision: a get returns a newer state.
func newNameOptions(name string, revision int64) metav1.ListOptions {
	options := newExactOptions(revision, 0)
	options.FieldSelector = fields.OneTermEqualSelector(metav1.ObjectNameField, name).String()
	return options
}

// ListObjects implements commit.Source.
func (s *Source) ListObjects(ctx context.Context, kind *commit.Kind, revision int64, visit func(commit.Object)) error {
	var newest commit.Object
	var newestRevision int64
	err := s.listPages(ctx, listRequest{kind: kind, options: newExactOptions(revision, kind.GetPageSize())}, func(object commit.Object) {
		if written, _ := commit.ParseRevision(object.GetResourceVersion()); written > newestRevision && len(object.GetName()) <= maxURLValueBytes {
			newest, newestRevision = object, written
		}
		visit(object)
	})
	if err != nil || newest == nil || kind.IsCustom {
		return err
	}
	return s.verifyObject(ctx, kind, newest, revision)
}

// ListMetadata implements backfill.Store.
func (s *Source) ListMetadata(ctx context.Context, kind *commit.Kind, namespace string, revision int64, visit func(metav1.Object)) error {
	request := listRequest{kind: kind, namespace: namespace, options: newExactOptions(revision, kind.GetPageSize()), isMetadataOnly: true}
	return s.listPages(ctx, request, func(object commit.Object) { visit(object) })
}

// CountObjects implements backfill.Store.
func (s *Source) CountObjects(ctx context.Context, kind *commit.Kind, revision int64) (count int, err error) {
	page, err := s.readPage(ctx, listRequest{kind: kind, options: newExactOptions(revision, 1), isMetadataOnly: true})
	if err != nil {
		return 0, fmt.Errorf("count %s at revision %d: %w", kind, revision, err)
	}
	switch list := page.(*metav1.PartialObjectMetadataList); {
	case list.Continue == "":
		return len(list.Items), nil
	case list.RemainingItemCount != nil:
		return len(list.Items) + int(*list.RemainingItemCount), nil
	default:
		// The API makes remainingItemCount optional.
		err = s.ListMetadata(ctx, kind, "", revision, func(metav1.Object) { count++ })
		return count, err
	}
}

// ReadObject implements backfill.Store.
func (s *Source) ReadObject(ctx context.Context, kind *commit.Kind, namespace, name string, revision int64) (found commit.Object, err error) {
	request := listRequest{kind: kind, namespace: namespace, options: newNameOptions(name, revision)}
	if len(name) > maxURLValueBytes {
		request.options = newExactOptions(revision, kind.GetPageSize())
	}
	err = s.listPages(ctx, request, func(object commit.Object) {
		if object.GetName() == name {
			found = object
		}
	})
	return found, err
}

func (s *Source) listPages(ctx context.Context, request listRequest, visit func(commit.Object)) error {
	first := request.options
	for {
		page, err := s.readPage(ctx, request)
		if err != nil {
			return fmt.Errorf("list %s at revision %s: %w", request.kind, first.ResourceVersion, err)
		}
		token := page.(metav1.ListInterface).GetContinue()
		if len(token) > maxURLValueBytes {
			// The token contains the page's last name, so the page must end at another object.
			request.options.Limit *= 2
			continue
		}
		err = meta.EachListItem(page, func(item runtime.Object) error {
			visit(item.(commit.Object))
			return nil
		})
		if err != nil || token == "" {
			return err
		}
		request.options = metav1.ListOptions{Limit: first.Limit, Continue: token}
	}
}

// readPage repeats a request whose connection fails. client-go does not once the response has begun, and that would discard a
// whole load or window.
func (s *Source) readPage(ctx context.Context, request listRequest) (page runtime.Object, err error) {
	ctx, cancel := context.WithTimeout(ctx, listPageTimeout)
	defer cancel()
	isConnectionFailure := func(err error) bool {
		return ctx.Err() == nil && !errors.As(err, new(apierrors.APIStatus))
	}
	kind := request.kind
	err = retry.OnError(retry.DefaultBackoff, isConnectionFailure, func() (err error) {
		switch {
		case request.isMetadataOnly:
			page, err = s.metadataClient.Resource(kind.Resource).Namespace(request.namespace).List(ctx, request.options)
		case kind.IsUnstructured():
			page, err = s.jsonClient.Resource(kind.Resource).Namespace(request.namespace).List(ctx, request.options)
		default:
			page, err = s.newProtobufRequest(kind, request.options).NamespaceIfScoped(request.namespace, request.namespace != "").Do(ctx).Get()
		}
		return err
	})
	if isConversionFailure(err) {
		s.unconvertibleKinds.Store(kind.String(), kind)
	}
	return page, classifyError(kind, err)
}

package apiserver

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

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
	// maxExtendedPageBytes bounds a page that must end at a later object, because no list can continue after its last.
	maxExtendedPageBytes = 4 * commit.MaxPageBytes
)

// listRequest is an exact list of one kind.
type listRequest struct {
	kind *commit.Kind
	// namespace is empty for all.
	namespace string
	revision  int64
	// name is empty for all. Only a list can select one object at a past revision: a get returns a newer state.
	name  string
	limit int64
	// token is that of the preceding page, if there is one.
	token          string
	isMetadataOnly bool
	// isUrgent makes a slow conversion webhook a failure, because the commits of all kinds wait.
	isUrgent bool
}

func (r listRequest) getOptions() metav1.ListOptions {
	if r.token != "" {
		return metav1.ListOptions{Limit: r.limit, Continue: r.token}
	}
	options := metav1.ListOptions{Limit: r.limit, ResourceVersion: strconv.FormatInt(r.revision, 10), ResourceVersionMatch: metav1.ResourceVersionMatchExact}
	if r.name != "" {
		options.FieldSelector = fields.OneTermEqualSelector(metav1.ObjectNameField, r.name).String()
	}
	return options
}

// ListObjects implements commit.Source.
func (s *Source) ListObjects(ctx context.Context, kind *commit.Kind, revision int64, visit func(commit.Object)) error {
	var listed []objectVersion
	err := s.listPages(ctx, listRequest{kind: kind, revision: revision, limit: kind.GetPageSize()}, func(object commit.Object) {
		if !kind.IsCustom && len(object.GetName()) <= maxURLValueBytes {
			listed = append(listed, getObjectVersion(object))
		}
		if len(listed) == maxSampleCandidates {
			listed = selectSample(listed)
		}
		visit(object)
	})
	if errors.Is(err, commit.ErrNotServed) {
		return s.classifyUnservedKind(ctx, kind, revision, err)
	}
	if err != nil {
		return err
	}
	return s.verifySample(ctx, kind, listed, revision)
}

// ListMetadata implements backfill.Store.
func (s *Source) ListMetadata(ctx context.Context, kind *commit.Kind, namespace string, revision int64, visit func(metav1.Object)) error {
	request := listRequest{kind: kind, namespace: namespace, revision: revision, limit: kind.GetPageSize(), isMetadataOnly: true, isUrgent: true}
	if kind.IsCustom {
		request.limit = conversionPageSize
	}
	return s.listPages(ctx, request, func(object commit.Object) { visit(object) })
}

// CountObjects implements backfill.Store.
func (s *Source) CountObjects(ctx context.Context, kind *commit.Kind, revision int64) (count int, err error) {
	page, err := s.readPage(ctx, listRequest{kind: kind, revision: revision, limit: 1, isMetadataOnly: true, isUrgent: true})
	if err != nil {
		return 0, fmt.Errorf("count %s at revision %d: %w", kind, revision, err)
	}
	count, isCounted := getListCount(page.(*metav1.PartialObjectMetadataList))
	if !isCounted {
		err = s.ListMetadata(ctx, kind, "", revision, func(metav1.Object) { count++ })
	}
	return count, err
}

// getListCount returns the number of objects on firstPage and all later pages. The API makes that optional.
func getListCount(firstPage *metav1.PartialObjectMetadataList) (count int, isCounted bool) {
	switch {
	case firstPage.Continue == "":
		return len(firstPage.Items), true
	case firstPage.RemainingItemCount != nil:
		return len(firstPage.Items) + int(*firstPage.RemainingItemCount), true
	default:
		return 0, false
	}
}

// ReadObject implements backfill.Store.
func (s *Source) ReadObject(ctx context.Context, kind *commit.Kind, namespace, name string, revision int64) (found commit.Object, err error) {
	request := listRequest{kind: kind, namespace: namespace, name: name, revision: revision, isUrgent: true}
	if len(name) > maxURLValueBytes {
		request.name, request.limit = "", kind.GetPageSize()
	}
	err = s.listPages(ctx, request, func(object commit.Object) {
		if object.GetName() == name {
			found = object
		}
	})
	return found, err
}

func (s *Source) listPages(ctx context.Context, request listRequest, visit func(commit.Object)) error {
	sizer, maxBytes := commit.NewPageSizer(request.limit), commit.MaxPageBytes
	for {
		meter := pageMeter{maxBytes: maxBytes}
		page, err := s.readPage(withPageMeter(ctx, &meter), request)
		if errors.Is(err, errPageTooLarge) && maxBytes == commit.MaxPageBytes && sizer.ReduceLimit() {
			request.limit = sizer.Limit
			continue
		}
		// Repeating the request would give the same response.
		if !request.kind.IsRequired() && (errors.Is(err, errPageTooLarge) || isDecodingFailure(err, &meter)) {
			err = s.failedKinds.recordFailure(request.kind, request.revision, commit.FormatUnlistableKind(request.kind), err)
		}
		if err != nil {
			return fmt.Errorf("list %s at revision %d: %w", request.kind, request.revision, err)
		}
		var objects []commit.Object
		err = meta.EachListItem(page, func(item runtime.Object) error {
			objects = append(objects, item.(commit.Object))
			return nil
		})
		token := page.(metav1.ListInterface).GetContinue()
		if token != "" && !canContinue(token, request.token, objects) {
			request.limit, maxBytes = 2*request.limit, maxExtendedPageBytes
			continue
		}
		for _, object := range objects {
			visit(object)
		}
		if err != nil || token == "" {
			return err
		}
		sizer.RecordPage(meter.byteCount)
		request.limit, request.token, maxBytes = sizer.Limit, token, commit.MaxPageBytes
	}
}

// isDecodingFailure reports an error of readPage for a whole response. One that is cancelled can also seem whole.
func isDecodingFailure(err error, meter *pageMeter) bool {
	return err != nil && meter.isComplete && !errors.Is(err, commit.ErrKindFailed) && !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded)
}

// canContinue reports whether token leads to the objects after a page. It contains the page's last name, which can exceed a URL.
// It is JSON, in which the API server replaces invalid UTF-8, so the next page would repeat or skip objects.
func canContinue(token, previousToken string, objects []commit.Object) bool {
	return len(token) <= maxURLValueBytes && token != previousToken &&
		(len(objects) == 0 || !strings.ContainsRune(objects[len(objects)-1].GetName(), utf8.RuneError))
}

// readPage repeats a request whose connection fails. client-go does not once the response has begun, and that would discard a
// whole load or window.
func (s *Source) readPage(ctx context.Context, request listRequest) (page runtime.Object, err error) {
	ctx, cancel := context.WithTimeout(ctx, listPageTimeout)
	defer cancel()
	kind, options := request.kind, request.getOptions()
	if kind.IsCustom && request.isUrgent {
		ctx, cancel = s.limitConversionTime(ctx, kind)
		defer cancel()
	}
	isConnectionFailure := func(err error) bool {
		return ctx.Err() == nil && !errors.Is(err, errPageTooLarge) && !errors.As(err, new(apierrors.APIStatus))
	}
	err = retry.OnError(retry.DefaultBackoff, isConnectionFailure, func() (err error) {
		switch {
		case request.isMetadataOnly:
			page, err = s.metadataClient.Resource(kind.Resource).Namespace(request.namespace).List(ctx, options)
		case kind.IsUnstructured():
			page, err = s.jsonClient.Resource(kind.Resource).Namespace(request.namespace).List(ctx, options)
		default:
			page, err = s.newProtobufRequest(kind, options).NamespaceIfScoped(request.namespace, request.namespace != "").Do(ctx).Get()
		}
		return err
	})
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if isConversionFailure(err) {
		return nil, s.failedKinds.recordFailure(kind, request.revision, commit.FormatConversionFailure(kind), err)
	}
	return page, classifyError(kind, err)
}

package apiserver

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file implements proof.Store.

// ReadSummary lists the metadata of kind at exactly revision. A cache that lags fails the list, and returns nothing stale.
func (s *Source) ReadSummary(ctx context.Context, kind *commit.Kind, revision int64) (commit.Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	options := listRequest{revision: revision}.getOptions()
	list, err := s.metadataClient.Resource(kind.Resource).List(ctx, options)
	if err != nil {
		return commit.Summary{}, fmt.Errorf("list %s at revision %d: %w", kind, revision, err)
	}
	if list.ResourceVersion != options.ResourceVersion || list.Continue != "" {
		return commit.Summary{}, fmt.Errorf("the list of %s at revision %d is partial or has revision %q", kind, revision, list.ResourceVersion)
	}
	summary := commit.Summary{ObjectCount: len(list.Items)}
	for index := range list.Items {
		objectRevision, err := commit.ParseRevision(list.Items[index].ResourceVersion)
		if err != nil {
			return commit.Summary{}, err
		}
		summary.NewestRevision = max(summary.NewestRevision, objectRevision)
	}
	return summary, nil
}

// WatchRevisions calls onOpen, and then visit with the revision of each object event of resource after startRevision, until the watch ends.
func (s *Source) WatchRevisions(ctx context.Context, resource schema.GroupVersionResource, startRevision int64, onOpen func(), visit func(int64)) error {
	watcher, err := s.metadataClient.Resource(resource).Watch(ctx, metav1.ListOptions{ResourceVersion: strconv.FormatInt(startRevision, 10)})
	if err != nil {
		return err
	}
	defer watcher.Stop()
	onOpen()
	for event := range watcher.ResultChan() {
		if event.Type == watch.Bookmark {
			continue
		}
		object, isObject := event.Object.(*metav1.PartialObjectMetadata)
		if !isObject || event.Type == watch.Error {
			return apierrors.FromObject(event.Object)
		}
		revision, err := commit.ParseRevision(object.ResourceVersion)
		if err != nil {
			return err
		}
		visit(revision)
	}
	return nil
}

// CountStoreOverrides returns the number of etcd clusters that the API server uses besides its main one. It has a
// health check for each.
func (s *Source) CountStoreOverrides(ctx context.Context) (int, error) {
	content, err := s.protobufClient.Get().AbsPath("/livez").Param("verbose", "true").Timeout(discoveryTimeout).DoRaw(ctx)
	if err != nil {
		return 0, fmt.Errorf("read /livez: %w", err)
	}
	if !strings.Contains(string(content), "]etcd ") {
		return 0, fmt.Errorf("/livez lists no check %q, so it does not show the API server's stores", "etcd")
	}
	return strings.Count(string(content), "]etcd-override-"), nil
}

type apiService struct {
	Spec struct {
		Group           string `json:"group"`
		Version         string `json:"version"`
		VersionPriority int    `json:"versionPriority"`
		// Service is nil if the API server itself serves the group version.
		Service *struct{} `json:"service"`
	} `json:"spec"`
}

// ListLocalResources returns one version of each resource that the API server itself serves and can watch. An aggregated
// API is left out: it has revisions of its own, or repeats those of another kind.
func (s *Source) ListLocalResources(ctx context.Context) (map[schema.GroupResource]string, error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	var services struct {
		Items []apiService `json:"items"`
	}
	if err := s.readJSON(ctx, "/apis/apiregistration.k8s.io/v1/apiservices", &services); err != nil {
		return nil, err
	}
	slices.SortStableFunc(services.Items, func(a, b apiService) int { return cmp.Compare(b.Spec.VersionPriority, a.Spec.VersionPriority) })
	versions := map[schema.GroupResource]string{}
	for _, service := range services.Items {
		if service.Spec.Service != nil {
			continue
		}
		version := schema.GroupVersion{Group: service.Spec.Group, Version: service.Spec.Version}
		var list metav1.APIResourceList
		err := s.readJSON(ctx, path.Join(dynamic.LegacyAPIPathResolverFunc(version.WithKind("")), version.String()), &list)
		// An APIService outlives its definition for a moment.
		if err != nil && !apierrors.IsNotFound(err) {
			return nil, err
		}
		for _, resource := range list.APIResources {
			if name := version.WithResource(resource.Name).GroupResource(); slices.Contains(resource.Verbs, "watch") && !strings.Contains(resource.Name, "/") {
				versions[name] = cmp.Or(versions[name], version.Version)
			}
		}
	}
	return versions, nil
}

func (s *Source) readJSON(ctx context.Context, urlPath string, result any) error {
	content, err := s.protobufClient.Get().AbsPath(urlPath).SetHeader("Accept", "application/json").DoRaw(ctx)
	if err == nil {
		err = json.Unmarshal(content, result)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", urlPath, err)
	}
	return nil
}

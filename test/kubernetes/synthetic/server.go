//go:build kubernetes

package synthetic

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	// cachedEventCount is the largest capacity of a watch cache.
	cachedEventCount = 100 * 1024
	// A watch cache checks for due bookmarks once per bookmarkInterval. One is due bookmarkLead before the watch times out.
	bookmarkInterval = 1125 * time.Millisecond
	bookmarkLead     = 2 * time.Second
	deliveryInterval = 10 * time.Millisecond
)

var serializer = protobuf.NewSerializer(scheme.Scheme, scheme.Scheme)

// Server answers the requests of an agent. It serves no custom kind.
type Server struct {
	cluster *Cluster
	objects map[*commit.Kind][]commit.Object
	// strideInverse maps the index of a pod to the number of replacements before its first.
	strideInverse int64
	// ExpiredWatchCount counts the watches that were refused because they started before the history of the cache.
	ExpiredWatchCount atomic.Int64
}

// NewServer returns the API server of cluster.
func NewServer(cluster *Cluster) *Server {
	inverse := new(big.Int).ModInverse(big.NewInt(podStride), big.NewInt(cluster.PodCount))
	return &Server{cluster: cluster, objects: cluster.listFixedObjects(), strideInverse: inverse.Int64()}
}

func writeJSON(w http.ResponseWriter, statusCode int, document any) {
	w.Header().Set("Content-Type", runtime.ContentTypeJSON)
	w.WriteHeader(statusCode)
	_ = json.NewEncoder(w).Encode(document)
}

func writeStatus(w http.ResponseWriter, statusCode int, reason metav1.StatusReason, message string) {
	writeJSON(w, statusCode, metav1.Status{
		TypeMeta: metav1.TypeMeta{APIVersion: "v1", Kind: "Status"}, Status: metav1.StatusFailure, Code: int32(statusCode), Reason: reason, Message: message,
	})
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	kinds := adapters.ListKinds()
	index := slices.IndexFunc(kinds, func(kind *commit.Kind) bool {
		return !kind.IsCustom && kind.Resource.Resource == path.Base(r.URL.Path) && strings.Contains(r.URL.Path, "/"+kind.Resource.GroupVersion().String()+"/")
	})
	switch {
	case r.URL.Path == "/version":
		writeJSON(w, http.StatusOK, map[string]string{"gitVersion": "v1.34.3"})
	case index < 0:
		writeStatus(w, http.StatusNotFound, metav1.StatusReasonNotFound, "the resource is not served")
	case r.URL.Query().Has("watch"):
		s.serveWatch(w, r, kinds[index])
	default:
		s.serveList(w, r, kinds[index])
	}
}

func parseInteger(text string) int64 {
	value, _ := strconv.ParseInt(text, 10, 64)
	return value
}

// selectObjects returns the objects of the request, and the index of the next page or 0.
func (s *Server) selectObjects(r *http.Request, kind *commit.Kind, revision, start int64) (objects []runtime.Object, nextIndex int64) {
	_, namespace, _ := strings.Cut(path.Dir(r.URL.Path), "/namespaces/")
	name, limit := strings.TrimPrefix(r.URL.Query().Get("fieldSelector"), "metadata.name="), parseInteger(r.URL.Query().Get("limit"))
	end := int64(len(s.objects[kind]))
	if number, isTeam := strings.CutPrefix(namespace, "team-"); kind == commit.Pods && isTeam {
		start = max(start, parseInteger(number)*podsPerNamespace)
		end = (start/podsPerNamespace + 1) * podsPerNamespace
	} else if namespace != "" && !isTeam {
		end = 0
	} else if kind == commit.Pods {
		end = s.cluster.PodCount
	}
	for index := start; index < end; index++ {
		if limit > 0 && int64(len(objects)) == limit {
			return objects, index
		}
		var object commit.Object
		if kind != commit.Pods {
			object = s.objects[kind][index]
		} else if pod := s.cluster.getPod(index, index*s.strideInverse%s.cluster.PodCount, revision); pod != nil {
			object = pod
		}
		if object != nil && cmp.Or(name, object.GetName()) == object.GetName() && cmp.Or(namespace, object.GetNamespace()) == object.GetNamespace() {
			objects = append(objects, object)
		}
	}
	return objects, 0
}

func getTypeName(kind *commit.Kind) schema.GroupVersionKind {
	if kind == commit.Definitions {
		return kind.Resource.GroupVersion().WithKind("CustomResourceDefinition")
	}
	names, _, _ := scheme.Scheme.ObjectKinds(kind.NewObject())
	return names[0]
}

func (s *Server) serveList(w http.ResponseWriter, r *http.Request, kind *commit.Kind) {
	revisionText, indexText, _ := strings.Cut(cmp.Or(r.URL.Query().Get("continue"), r.URL.Query().Get("resourceVersion")), "/")
	revision := cmp.Or(parseInteger(revisionText), s.cluster.GetRevision(time.Now()))
	objects, nextIndex := s.selectObjects(r, kind, revision, parseInteger(indexText))
	listMeta := metav1.ListMeta{ResourceVersion: fmt.Sprint(revision)}
	if nextIndex > 0 {
		listMeta.Continue = fmt.Sprint(revision, "/", nextIndex)
	}
	typeName := getTypeName(kind)
	typeName.Kind += "List"
	if strings.Contains(r.Header.Get("Accept"), "PartialObjectMetadata") || kind == commit.Definitions {
		list := metav1.PartialObjectMetadataList{ListMeta: listMeta}
		list.SetGroupVersionKind(typeName)
		for _, object := range objects {
			list.Items = append(list.Items, *meta.AsPartialObjectMetadata(object.(commit.Object)))
		}
		writeJSON(w, http.StatusOK, list)
		return
	}
	list, _ := scheme.Scheme.New(typeName)
	_ = meta.SetList(list, objects)
	list.GetObjectKind().SetGroupVersionKind(typeName)
	list.(metav1.ListInterface).SetResourceVersion(listMeta.ResourceVersion)
	list.(metav1.ListInterface).SetContinue(listMeta.Continue)
	w.Header().Set("Content-Type", runtime.ContentTypeProtobuf)
	_ = serializer.Encode(list, w)
}

func writeEvent(w http.ResponseWriter, kind *commit.Kind, eventType watch.EventType, object commit.Object) {
	object.GetObjectKind().SetGroupVersionKind(getTypeName(kind))
	if kind.IsUnstructured() {
		_ = json.NewEncoder(w).Encode(map[string]any{"type": eventType, "object": object})
		return
	}
	encoded, _ := runtime.Encode(serializer, object)
	frame, _ := (&metav1.WatchEvent{Type: string(eventType), Object: runtime.RawExtension{Raw: encoded}}).Marshal()
	_, _ = w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...))
}

func (s *Server) serveWatch(w http.ResponseWriter, r *http.Request, kind *commit.Kind) {
	revision := parseInteger(r.URL.Query().Get("resourceVersion"))
	if oldestRevision := s.cluster.GetRevision(time.Now()) - cachedEventCount; kind == commit.Pods && revision < oldestRevision {
		s.ExpiredWatchCount.Add(1)
		writeStatus(w, http.StatusGone, metav1.StatusReasonExpired, fmt.Sprintf("too old resource version: %d (%d)", revision, oldestRevision))
		return
	}
	w.Header().Set("Content-Type", runtime.ContentTypeProtobuf+";stream=watch")
	if kind.IsUnstructured() {
		w.Header().Set("Content-Type", runtime.ContentTypeJSON)
	}
	deadline := time.Now().Add(time.Duration(parseInteger(r.URL.Query().Get("timeoutSeconds"))) * time.Second)
	bookmarkTime := deadline.Add(-bookmarkLead).Truncate(time.Second).Truncate(bookmarkInterval).Add(bookmarkInterval)
	for now := time.Now(); now.Before(deadline) && r.Context().Err() == nil; now = time.Now() {
		currentRevision := s.cluster.GetRevision(now)
		for ; kind == commit.Pods && revision < currentRevision && r.Context().Err() == nil; revision++ {
			eventType, pod := s.cluster.getEvent(revision + 1)
			writeEvent(w, kind, eventType, pod)
		}
		if now.After(bookmarkTime) && r.Context().Err() == nil {
			bookmark := kind.NewObject()
			bookmark.SetResourceVersion(fmt.Sprint(currentRevision))
			writeEvent(w, kind, watch.Bookmark, bookmark)
			bookmarkTime = deadline
		}
		w.(http.Flusher).Flush()
		time.Sleep(deliveryInterval)
	}
}

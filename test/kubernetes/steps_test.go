//go:build kubernetes

package kubernetes

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/version"
	"k8s.io/client-go/dynamic"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

var uidPlaceholder = regexp.MustCompile(`\{\{uid:([^}]+)\}\}`)

type customResource struct {
	Group   string `json:"group"`
	Version string `json:"version"`
	Kind    string `json:"kind"`
	Plural  string `json:"plural"`
	Scope   string `json:"scope"`
}

type caseStep struct {
	Operation           string          `json:"operation"`
	Object              json.RawMessage `json:"object"`
	Expect              string          `json:"expect"`
	DelaySeconds        float64         `json:"delay_seconds"`
	GracePeriodSeconds  int64           `json:"grace_period_seconds"`
	MinimumMinorVersion int             `json:"minimum_minor_version"`
	MaximumMinorVersion int             `json:"maximum_minor_version"`
}

// stepRunner sends the requests of a case.
type stepRunner struct {
	*environment
	client       dynamic.Interface
	minorVersion int
	uids         map[string]string
}

func newStepRunner(e *environment) *stepRunner {
	info, err := e.Client.Discovery().ServerVersion()
	require.NoError(e.t, err)
	minorVersion := int(version.MustParseGeneric(info.GitVersion).Minor())
	return &stepRunner{environment: e, client: dynamic.NewForConfigOrDie(e.Config), minorVersion: minorVersion, uids: map[string]string{}}
}

// aggregateClusterRoles does what kube-controller-manager would for the default roles. Each includes the preceding one.
func (r *stepRunner) aggregateClusterRoles() {
	roles := r.Client.RbacV1().ClusterRoles()
	for _, name := range []string{"view", "edit", "admin"} {
		sources, err := roles.List(r.t.Context(), metav1.ListOptions{LabelSelector: "rbac.authorization.k8s.io/aggregate-to-" + name + "=true"})
		require.NoError(r.t, err)
		role, err := roles.Get(r.t.Context(), name, metav1.GetOptions{})
		require.NoError(r.t, err)
		for _, source := range sources.Items {
			role.Rules = append(role.Rules, source.Rules...)
		}
		r.ReplaceObject("aggregator", role)
	}
}

func (c customResource) buildDefinition(t testing.TB) commit.Object {
	return controlplane.ParseManifest(t, fmt.Sprintf(`
apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: %[1]s.%[2]s, annotations: {api-approved.kubernetes.io: unapproved}}
spec:
  group: %[2]s
  scope: %[3]s
  names: {kind: %[4]s, plural: %[1]s}
  versions:
    - {name: %[5]s, served: true, storage: true, subresources: {status: {}}, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}
`, c.Plural, c.Group, c.Scope, c.Kind, c.Version))[0]
}

func (r *stepRunner) defineResource(defined customResource) {
	r.CreateObjects(defined.buildDefinition(r.t))
	r.findResource(schema.GroupVersionKind{Group: defined.Group, Version: defined.Version, Kind: defined.Kind})
}

// findResource waits until discovery lists kind.
func (r *stepRunner) findResource(kind schema.GroupVersionKind) (found schema.GroupVersionResource) {
	controlplane.WaitForSuccess(r.t, func() error {
		list, err := r.Client.Discovery().ServerResourcesForGroupVersion(kind.GroupVersion().String())
		if err != nil {
			return err
		}
		for _, served := range list.APIResources {
			if served.Kind == kind.Kind && !strings.Contains(served.Name, "/") {
				found = kind.GroupVersion().WithResource(served.Name)
				return nil
			}
		}
		return fmt.Errorf("%s is not served", kind)
	})
	return found
}

func (r *stepRunner) applySteps(steps []caseStep) (applied []appliedStep) {
	for index, step := range steps {
		if r.minorVersion < step.MinimumMinorVersion || r.minorVersion > cmp.Or(step.MaximumMinorVersion, r.minorVersion) {
			continue
		}
		time.Sleep(time.Duration(step.DelaySeconds * float64(time.Second)))
		content := uidPlaceholder.ReplaceAllFunc(step.Object, func(match []byte) []byte { return []byte(r.uids[string(uidPlaceholder.FindSubmatch(match)[1])]) })
		var object unstructured.Unstructured
		require.NoError(r.t, object.UnmarshalJSON(content))
		label := fmt.Sprintf("step %d (%s %s)", index+1, step.Operation, object.GetName())
		// One request can commit twice, as a deletion does, or not at all.
		previousRevision := r.Etcd.ReadRevision()
		require.NoError(r.t, r.sendRequest(step, &object, content), label)
		applied = append(applied, appliedStep{label, step.Expect, previousRevision, r.Etcd.ReadRevision()})
	}
	return applied
}

func (r *stepRunner) sendRequest(step caseStep, object *unstructured.Unstructured, content []byte) (err error) {
	ctx, kind := r.t.Context(), object.GroupVersionKind()
	if step.Operation == "bind" {
		kind.Kind = "Pod"
	}
	collection := r.client.Resource(r.findResource(kind)).Namespace(object.GetNamespace())
	switch step.Operation {
	case "create":
		if object, err = collection.Create(ctx, object, metav1.CreateOptions{}); err == nil {
			r.uids[object.GetName()] = string(object.GetUID())
		}
	case "bind":
		_, err = collection.Create(ctx, object, metav1.CreateOptions{}, "binding")
	case "patch":
		_, err = collection.Patch(ctx, object.GetName(), types.MergePatchType, content, metav1.PatchOptions{})
	case "status":
		_, err = collection.Patch(ctx, object.GetName(), types.MergePatchType, content, metav1.PatchOptions{}, "status")
	case "resize":
		_, err = collection.Patch(ctx, object.GetName(), types.StrategicMergePatchType, content, metav1.PatchOptions{}, "resize")
	case "delete":
		err = collection.Delete(ctx, object.GetName(), metav1.DeleteOptions{GracePeriodSeconds: &step.GracePeriodSeconds})
	default:
		err = fmt.Errorf("unknown operation %q", step.Operation)
	}
	return err
}

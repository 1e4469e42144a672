//go:build kubernetes

package kubernetes

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

// startAuditedEnvironment follows docs/guides/audit.md, with a loopback address in place of the Service.
func startAuditedEnvironment(t *testing.T) *environment {
	directory, address := t.TempDir(), controlplane.ReserveAddress(t)
	harness.RunCommand(t, 0, "certs", "--dir", directory, "agent=10.96.0.77")
	manual, err := os.ReadFile("../../docs/guides/audit.md")
	require.NoError(t, err)
	webhook := strings.NewReplacer("10.96.0.77:7423", address, "TOKEN", "audit-token").Replace(regexp.MustCompile("(?s)```yaml\n(.*?)```").FindStringSubmatch(string(manual))[1])
	require.NoError(t, os.WriteFile(filepath.Join(directory, "audit-webhook.yaml"), []byte(webhook), 0o600))
	e := startControlPlane(t, controlplane.Options{APIServerArguments: []string{
		"--audit-policy-file=../../deploy/audit/policy.yaml", "--audit-webhook-config-file=" + filepath.Join(directory, "audit-webhook.yaml"), "--audit-webhook-batch-max-wait=1s",
	}})
	e.auditAddress = address
	e.CreateObjects(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: chartNamespace}})
	e.connectToCell(e.installCell(e.createChartSecrets()))
	e.createSecret("audit", map[string]string{
		"tls.crt": filepath.Join(directory, "agent.crt"), "tls.key": filepath.Join(directory, "agent.key"), "token": harness.WriteFile(t, "token", "audit-token\n"),
	})
	e.installAgent(apiServerCluster, "audit.secret=audit", "audit.clusterIP=10.96.0.77", "audit.tenantGroups={oidc:tenant-*}")
	e.waitForStatus(apiServerCluster, func(status api.ClusterStatus) bool {
		return strings.Contains(fmt.Sprint(status.Coverage), "writers are known from the audit stream only")
	})
	return e
}

// waitForIncident returns the incident of apiServerCluster whose summary or description contains text.
func (e *environment) waitForIncident(text string) (found api.Incident) {
	e.t.Helper()
	controlplane.WaitForSuccess(e.t, func() error {
		incidents := e.listIncidents(apiServerCluster)
		for _, found = range incidents {
			if strings.Contains(found.Summary+found.Description, text) {
				return nil
			}
		}
		return fmt.Errorf("no incident contains %q: %+v", text, incidents)
	})
	return found
}

func TestAuditStreamNamesForeignWritersAndDeleters(t *testing.T) {
	t.Parallel()
	e, ctx := startAuditedEnvironment(t), t.Context()
	e.createTenantNamespace("initech", "initech")
	// The binding that permits the writes is a violation itself.
	e.CreateObjects(&corev1.ServiceAccount{ObjectMeta: metav1.ObjectMeta{Namespace: "acme", Name: "operator"}},
		&rbacv1.ClusterRole{ObjectMeta: metav1.ObjectMeta{Name: "writer"}, Rules: []rbacv1.PolicyRule{{APIGroups: []string{""}, Resources: []string{"configmaps"}, Verbs: []string{"*"}}}},
		&rbacv1.ClusterRoleBinding{
			ObjectMeta: metav1.ObjectMeta{Name: "writer"}, RoleRef: rbacv1.RoleRef{Kind: "ClusterRole", Name: "writer"},
			Subjects: []rbacv1.Subject{{Kind: rbacv1.GroupKind, Name: "system:authenticated"}},
		})
	token, err := e.Client.CoreV1().ServiceAccounts("acme").CreateToken(ctx, "operator", &authenticationv1.TokenRequest{}, metav1.CreateOptions{})
	require.NoError(t, err)
	operatorConfig, userConfig := rest.CopyConfig(e.Config), rest.CopyConfig(e.Config)
	operatorConfig.BearerToken = token.Status.Token
	userConfig.Impersonate = rest.ImpersonationConfig{UserName: "alice", Groups: []string{"oidc:tenant-globex"}}
	operator, user := kubernetes.NewForConfigOrDie(operatorConfig).CoreV1(), kubernetes.NewForConfigOrDie(userConfig).CoreV1()
	settings := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: "settings"}}
	controlplane.WaitForSuccess(t, func() error {
		_, err := operator.ConfigMaps("acme").Create(ctx, settings, metav1.CreateOptions{})
		return err
	})

	// None of these crosses tenants.
	_, err = e.Client.CoreV1().ConfigMaps("initech").Create(ctx, settings, metav1.CreateOptions{})
	require.NoError(t, err)
	require.NoError(t, operator.ConfigMaps("initech").Delete(ctx, settings.Name, metav1.DeleteOptions{DryRun: []string{metav1.DryRunAll}}))
	_, err = operator.Secrets("initech").Create(ctx, &corev1.Secret{ObjectMeta: settings.ObjectMeta}, metav1.CreateOptions{})
	require.ErrorContains(t, err, "forbidden")
	_, err = operator.ConfigMaps("default").Create(ctx, settings, metav1.CreateOptions{})
	require.NoError(t, err)
	_, err = user.ConfigMaps("globex").Create(ctx, settings, metav1.CreateOptions{})
	require.NoError(t, err)

	require.NoError(t, operator.ConfigMaps("globex").Delete(ctx, settings.Name, metav1.DeleteOptions{}))
	paged := e.waitForIncident("system:serviceaccount:acme:operator of tenant acme wrote into namespace globex, which belongs to tenant globex")
	require.Equal(t, "system:serviceaccount:acme:operator", paged.Actor)
	require.Equal(t, api.SeverityCritical, paged.Severity)
	require.Contains(t, paged.Description, "delete configmaps settings")
	_, err = user.ConfigMaps(metav1.NamespaceSystem).Create(ctx, settings, metav1.CreateOptions{})
	require.NoError(t, err)
	e.waitForIncident("alice (impersonated by admin) of tenant globex wrote into namespace kube-system")

	pod := kubetest.NewPod("initech", "web", "100m")
	pod.Spec.NodeName = "node"
	e.CreateObjects(kubetest.NewNode("node", "4"), pod)
	pod.Status.Phase = corev1.PodRunning
	_, err = e.Client.CoreV1().Pods(pod.Namespace).UpdateStatus(ctx, pod, metav1.UpdateOptions{})
	require.NoError(t, err)
	e.DeleteObjects(kubetest.NewPolicy("initech", "default-deny"))
	unprotected := e.waitForIncident("is a deletion by admin.")
	require.Equal(t, api.RuleNetworkUnprotected, unprotected.Rule)
	alert, err := e.cellClient.Alert(ctx, unprotected.FirstAlertID)
	require.NoError(t, err)
	require.Equal(t, "admin", alert.DeletedBy)

	var pagedRules, alertedRules []api.Rule
	for _, incident := range e.listIncidents(apiServerCluster) {
		pagedRules = append(pagedRules, incident.Rule)
	}
	for _, alert := range e.listAlerts(apiServerCluster) {
		alertedRules = append(alertedRules, alert.Rules...)
	}
	require.Equal(t, []api.Rule{api.RuleClusterRoleBinding, api.RuleNetworkUnprotected}, alertedRules, "an audit event changed a verdict")
	require.ElementsMatch(t, append(alertedRules, api.RuleCrossTenantWrite, api.RuleCrossTenantWrite), pagedRules)
}

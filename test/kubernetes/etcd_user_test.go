//go:build kubernetes

package kubernetes

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/security"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

// TestEtcdUserReadsOnlyFollowedKinds follows the recipe of docs/start/kubernetes.md.
func TestEtcdUserReadsOnlyFollowedKinds(t *testing.T) {
	t.Parallel()
	const user = "plimsoll-agent"
	e := startEnvironment(t, controlplane.Options{WithControllers: true})
	e.CreateObjects(&corev1.Secret{ObjectMeta: metav1.ObjectMeta{Namespace: "acme", Name: "password"}})
	administrator, directory := e.Etcd.Certificates, filepath.Dir(e.Etcd.Certificates.Authority)
	require.NoError(t, security.IssueNodeCertificate(directory, user, []string{"127.0.0.1"}, time.Hour))
	reader := security.GetCertificateFiles(directory, user)
	runShell := func(files security.CertificateFiles, script string) (string, error) {
		command := exec.CommandContext(t.Context(), "sh", "-ec", script)
		command.Env = append(os.Environ(), "PLIMSOLL="+harness.Binary, "ETCDCTL_ENDPOINTS="+e.Etcd.URL,
			"ETCDCTL_CACERT="+files.Authority, "ETCDCTL_CERT="+files.Certificate, "ETCDCTL_KEY="+files.Key)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	runAsAdministrator := func(script string) {
		output, err := runShell(administrator, script)
		require.NoError(t, err, output)
	}
	arguments := []string{"--etcd-cert=" + reader.Certificate, "--etcd-key=" + reader.Key, "--server=" + e.servers}
	command := slices.DeleteFunc(append(e.buildAgentCommand(etcdCluster), arguments...), func(argument string) bool {
		return argument == "--etcd-refuse-secret-access=false"
	})
	_, message := harness.RunCommand(t, 2, command[1:]...)
	require.Contains(t, message, "the etcd client may read the Secrets under /registry/secrets/")

	// The API server's certificate has the common name loopback.
	runAsAdministrator(`etcdctl role add root
		for name in root loopback; do etcdctl user add --no-password $name; etcdctl user grant-role $name root; done
		etcdctl auth enable`)
	createReader := func(filter string) {
		runAsAdministrator(`"$PLIMSOLL" agent --print-etcd-prefixes | ` + filter + ` | ../../deploy/etcd/create-reader.sh ` + user)
	}

	createReader("grep -v -e /pods/ -e /registry/networkpolicies/")
	_, message = harness.RunCommand(t, 2, command[1:]...)
	require.Contains(t, message, "the etcd user may not read the keys under /registry/pods/")

	createReader("grep -v /registry/networkpolicies/")
	controlplane.StartProgram(t, command...)
	e.waitUntilCurrent(etcdCluster)
	hasDeniedKind := func(status api.ClusterStatus) bool {
		return strings.Contains(fmt.Sprint(status.Coverage), "the etcd user may not read")
	}
	require.True(t, hasDeniedKind(e.readStatus(etcdCluster)))

	createReader("cat")
	e.waitForStatus(etcdCluster, func(status api.ClusterStatus) bool { return !hasDeniedKind(status) })
	bug := e.injectBug(droppedDevice, "node")
	e.triggerOvercommit(bug)
	e.waitUntilCurrent(etcdCluster)
	alerts := e.listAlerts(etcdCluster)
	require.Len(t, alerts, 1)
	requireOvercommitAlert(t, bug, alerts[0])

	for _, request := range []string{
		"get /registry/secrets/acme/password", "get --prefix /registry/", "get --prefix /registry/configmaps/",
		"put /registry/pods/acme/web value", "del --prefix /registry/pods/",
	} {
		output, err := runShell(reader, "etcdctl "+request)
		require.Error(t, err, request)
		require.Contains(t, output, "permission denied", request)
	}
}

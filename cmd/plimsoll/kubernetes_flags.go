package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"k8s.io/apimachinery/pkg/api/validate/content"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
	"k8s.io/klog/v2"

	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/apiserver"
)

// kubernetesFlags holds the flags of every command that reads a Kubernetes cluster.
type kubernetesFlags struct {
	kubeconfig string
	context    string
	podCIDRs   []string
	mapping    adapters.Options
}

func (f *kubernetesFlags) register(command *cobra.Command) {
	defaults := adapters.NewDefaultOptions()
	flags := command.Flags()
	f.registerConnection(command)
	flags.StringSliceVar(&f.mapping.TenantLabels, "tenant-label", defaults.TenantLabels, "namespace `labels` that name the tenant, in order of precedence")
	flags.StringVar(&f.mapping.DedicatedLabel, "dedicated-label", defaults.DedicatedLabel, "`label` that dedicates a node or a ResourceSlice's pool to a tenant")
	flags.StringSliceVar(&f.mapping.SystemNamespaces, "system-namespace", nil,
		"`namespaces` that are trusted and must have no tenant, in addition to "+strings.Join(defaults.SystemNamespaces, ", "))
	flags.StringSliceVar(&f.podCIDRs, "pod-cidr", nil, "pod address `ranges`, in addition to the nodes' spec.podCIDRs")
	flags.StringSliceVar(&f.mapping.IgnoredResources, "ignore-resource", nil, "`names` of pod requests that are not compared with their node, although some node publishes them")
	flags.Uint32Var(&f.mapping.HAMiMemoryFactor, "hami-memory-factor", 0, "`memoryFactor` of HAMi's scheduler, for quotas (default what the tenant's pods that request nvidia.com/gpumem show, or else 1)")
}

func (f *kubernetesFlags) registerConnection(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.kubeconfig, "kubeconfig", "", "kubeconfig `file` (default $KUBECONFIG, ~/.kube/config or the pod's service account)")
	flags.StringVar(&f.context, "context", "", "`name` of the kubeconfig context (default the current one)")
}

func (f *kubernetesFlags) buildMappingOptions() (adapters.Options, error) {
	options := f.mapping
	for _, name := range adapters.NewDefaultOptions().SystemNamespaces {
		if !slices.Contains(options.SystemNamespaces, name) {
			options.SystemNamespaces = append(slices.Clip(options.SystemNamespaces), name)
		}
	}
	for _, label := range append(slices.Clone(options.TenantLabels), options.DedicatedLabel) {
		if problems := content.IsLabelKey(label); len(problems) > 0 {
			return options, fmt.Errorf("%q is not a label key: %s", label, strings.Join(problems, "; "))
		}
	}
	for _, value := range f.podCIDRs {
		prefix, err := netip.ParsePrefix(value)
		if err != nil {
			return options, fmt.Errorf("--pod-cidr: %w", err)
		}
		options.PodCIDRs = append(options.PodCIDRs, prefix.Masked())
	}
	return options, nil
}

func (f *kubernetesFlags) newSource() (*apiserver.Source, error) {
	restConfig, err := f.loadRESTConfig()
	if err != nil {
		return nil, err
	}
	return apiserver.New(restConfig)
}

func (f *kubernetesFlags) loadRESTConfig() (*rest.Config, error) {
	klog.SetSlogLogger(slog.Default())
	rules := clientcmd.NewDefaultClientConfigLoadingRules()
	rules.ExplicitPath = f.kubeconfig
	restConfig, err := clientcmd.NewNonInteractiveDeferredLoadingClientConfig(rules, &clientcmd.ConfigOverrides{CurrentContext: f.context}).ClientConfig()
	if clientcmd.IsEmptyConfig(err) {
		return nil, errors.New("no Kubernetes cluster is configured: pass --kubeconfig or set KUBECONFIG")
	}
	if err != nil {
		return nil, fmt.Errorf("load the kubeconfig: %w", err)
	}
	return restConfig, nil
}

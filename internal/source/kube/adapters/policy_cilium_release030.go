package adapters

import (
	"slices"
	"strconv"
)

// This file has the reasons for which release 0.3.0 takes a policy as rejected. It applies before feature.EnforcedPolicies.

// isRejectedByRelease030 takes the namespace of the policy, which is empty for a cluster-wide one.
func (s *ciliumSpec) isRejectedByRelease030(namespace string) bool {
	ingress, egress := slices.Concat(s.Ingress, s.IngressDeny), slices.Concat(s.Egress, s.EgressDeny)
	return len(ingress)+len(egress) == 0 || (s.EndpointSelector == nil) == (s.NodeSelector == nil) || s.NodeSelector != nil && namespace != "" ||
		slices.ContainsFunc(slices.Concat(ingress, egress), ciliumRule.isRejectedByRelease030) ||
		slices.ContainsFunc(s.Ingress, func(rule ciliumRule) bool {
			return slices.ContainsFunc(rule.ToPorts, func(ports ciliumPorts) bool { return len(ports.Rules.DNS) > 0 })
		})
}

func (r ciliumRule) isRejectedByRelease030() bool {
	return r.countPeerLists() > 1 || len(r.ICMPs) > 0 && len(r.ToPorts) > 0 || slices.ContainsFunc(r.ToPorts, ciliumPorts.isRejectedByRelease030)
}

func (p ciliumPorts) isRejectedByRelease030() bool {
	hasHTTP, hasDNS := len(p.Rules.HTTP) > 0, len(p.Rules.DNS) > 0
	return hasHTTP && hasDNS || hasDNS && len(p.Ports) == 0 || slices.ContainsFunc(p.Ports, func(port ciliumPort) bool {
		number, err := strconv.ParseInt(port.formatPort("0"), 10, 32)
		isNamed := err != nil
		return port.EndPort != 0 && (isNamed || port.EndPort < number || hasDNS && port.EndPort > number) ||
			hasHTTP && port.Protocol != "TCP" || (hasHTTP || hasDNS) && !isNamed && number == 0
	})
}

package simulator

import "github.com/to-harbor/plimsoll/action"

// Label keys, in sorted order.
const (
	environmentLabel = "environment"
	nameLabel        = "kubernetes.io/metadata.name"
	roleLabel        = "platform.example.com/role"
	tenantLabel      = "plimsoll.io/tenant"
	projectLabel     = "project"
)

const monitoringNamespace = "monitoring"

var (
	environments     = []string{"prod", "dev", "staging", "batch", "research"}
	systemNamespaces = []string{monitoringNamespace, "ingress"}
)

func (t *tenant) formatProject() string { return t.name + "-apps" }

func buildNamespace(name string, owner *tenant, project, environment string) *action.PutNamespace {
	return &action.PutNamespace{Name: name, Tenant: owner.name, Labels: action.Labels{
		{Key: environmentLabel, Value: environment}, {Key: nameLabel, Value: name},
		{Key: tenantLabel, Value: owner.name}, {Key: projectLabel, Value: project},
	}}
}

func buildSystemNamespace(name string) *action.PutNamespace {
	return &action.PutNamespace{Name: name, Labels: action.Labels{{Key: nameLabel, Value: name}, {Key: roleLabel, Value: name}}}
}

// generatePolicy returns a policy, without a name, that admits no tenant but owner while labels are correct.
// Policy 0 of a namespace selects all pods, and policy 1 admits the owner's project.
func generatePolicy(r *random, owner *tenant, policyIndex int) *action.PutPolicy {
	require := func(key string, operator action.Operator, values ...string) []action.Expression {
		return []action.Expression{{Key: key, Operator: operator, Values: values}}
	}
	admit := func(selectors ...action.Selector) *action.PutPolicy {
		return &action.PutPolicy{FromNamespaces: selectors}
	}
	switch variant := r.IntN(10); {
	case policyIndex == 0:
		return &action.PutPolicy{AllPods: true}
	case policyIndex == 1:
		return admit(action.Selector{MatchLabels: action.Labels{{Key: projectLabel, Value: owner.formatProject()}}})
	case variant < 3:
		return admit(action.Selector{
			MatchLabels:      action.Labels{{Key: tenantLabel, Value: owner.name}},
			MatchExpressions: require(environmentLabel, action.OperatorNotIn, pickItem(r, environments)),
		})
	case variant < 6:
		peers := require(nameLabel, action.OperatorIn, pickItem(r, owner.namespaces).name, pickItem(r, systemNamespaces))
		return admit(action.Selector{MatchExpressions: peers})
	case variant < 8:
		platform := append(require(roleLabel, action.OperatorExists), require(roleLabel, action.OperatorNotIn, pickItem(r, systemNamespaces))...)
		return admit(action.Selector{MatchExpressions: platform}, action.Selector{MatchExpressions: require(tenantLabel, action.OperatorIn, owner.name)})
	case variant < 9:
		return admit(action.Selector{MatchExpressions: require(tenantLabel, action.OperatorDoesNotExist)})
	default:
		return &action.PutPolicy{FromNamespaces: []action.Selector{{}}, Public: true}
	}
}

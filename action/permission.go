package action

import (
	"slices"
	"strings"
)

const (
	// NoPermissions is the only element of PutRoleBinding.Permissions for a role that is known to grant nothing.
	NoPermissions = "none"
	// maxTargetFields bounds the fields after the verbs of a permission. The last one has any further spaces.
	maxTargetFields = 4
)

// FindGainedPermission returns the first verb and target of permissions that former does not cover, or "". Both are
// PutRoleBinding.Permissions, and nothing is gained over a former that is not stated.
func FindGainedPermission(former, permissions []string) string {
	if len(former) == 0 || slices.Equal(former, permissions) {
		return ""
	}
	isUnchanged := make(map[string]bool, len(former))
	for _, permission := range former {
		isUnchanged[permission] = true
	}
	type grant struct{ verb, target string }
	isGranted := map[grant]bool{}
	for _, permission := range former {
		verbs, target, _ := strings.Cut(permission, " ")
		for verb := range strings.SplitSeq(verbs, ",") {
			isGranted[grant{verb, target}] = true
		}
	}
	for _, permission := range permissions {
		if isUnchanged[permission] || permission == NoPermissions {
			continue
		}
		verbs, target, _ := strings.Cut(permission, " ")
		covering := listCoveringTargets(target)
		for verb := range strings.SplitSeq(verbs, ",") {
			isCovered := slices.ContainsFunc(covering, func(each string) bool { return isGranted[grant{verb, each}] || isGranted[grant{"*", each}] })
			if !isCovered {
				return strings.TrimSpace(verb + " " + target)
			}
		}
	}
	return ""
}

// listCoveringTargets returns target with each subset of its fields replaced by "*".
func listCoveringTargets(target string) []string {
	fields := strings.SplitN(target, " ", maxTargetFields)
	targets := []string{fields[0], "*"}
	for _, field := range fields[1:] {
		for index, start := range targets {
			targets = append(targets, start+" *")
			targets[index] = start + " " + field
		}
	}
	return targets
}

//go:build faults

package faults_test

import (
	"fmt"
	"slices"
	"strings"
)

// changedCase is a chain that this build evaluates differently from release 0.1.0. A body is the members of an
// action's JSON object. One without "version" follows its predecessor.
type changedCase struct {
	name   string
	bodies []string
	// probe, unless it is empty, over-commits a counter, so that its alert lists the counter's frozen charges.
	probe string
}

// formatPool returns a pool with the counter memory, of which the shareable device d0 consumes firstCost, d1 and d2
// consume otherCost each, and the device probe more than any limit.
func formatPool(unit string, limit, firstCost, otherCost int) string {
	return fmt.Sprintf(`"put_pool":{"name":"gpu","counters":{"memory":%d},"units":{"memory":%q},"devices":[
		{"name":"d0","shareable":true,"capacity":{"slices":8},"consumes":{"memory":%d}},
		{"name":"d1","consumes":{"memory":%[4]d}},{"name":"d2","consumes":{"memory":%[4]d}},
		{"name":"probe","consumes":{"memory":1000000}}]}`, limit, unit, firstCost, otherCost)
}

func formatAllocate(claim, device, amounts string) string {
	return fmt.Sprintf(`"allocate":{"claim":%q,"namespace":"ns","devices":[{"pool":"gpu","device":%q,"amounts":{%s}}]}`, claim, device, amounts)
}

func formatBind(pod, namespace, claims string) string {
	return fmt.Sprintf(`"bind":{"pod":%q,"namespace":%q,"node":"node","claims":[%s]}`, pod, namespace, claims)
}

// formatSnapshot takes further members of the snapshot, each followed by a comma.
func formatSnapshot(members string, objects ...string) string {
	return `"snapshot":{` + members + `"objects":[{` + strings.Join(objects, "},{") + `}]}`
}

func formatTenants(names ...string) (bodies []string) {
	for _, name := range names {
		bodies = append(bodies, fmt.Sprintf(`"put_namespace":{"name":%[1]q,"tenant":%[1]q,"labels":{"team":%[1]q}}`, name),
			fmt.Sprintf(`"put_policy":{"namespace":%q,"name":"default-deny","all_pods":true}`, name))
	}
	return slices.Clip(bodies)
}

func listChargeCases() []changedCase {
	const (
		sharedDevice = `"put_pool":{"name":"gpu","devices":[{"name":"d0","shareable":true,"capacity":{%q:80}}]}`
		coverageGap  = `"coverage":[{"reason":"claims cannot be read","rules":["counter-overcommit","device-conflict"]}],`
	)
	formatLimit := func(limit int) string { return formatPool("count", limit, 40, 40) }
	pool, repriced, inMillis := formatLimit(80), formatPool("count", 80, 10, 40), formatPool("milli", 80_000, 40_000, 40_000)
	first, resized := formatAllocate("c0", "d0", `"slices":2`), formatAllocate("c0", "d0", `"slices":3`)
	second, third, probe := formatAllocate("c1", "d1", ""), formatAllocate("c2", "d2", ""), formatAllocate("probe", "probe", "")
	pod := formatBind("p0", "ns", `"c0"`)
	return []changedCase{
		{"renamed-capacity", []string{
			fmt.Sprintf(sharedDevice, "memory"), formatAllocate("c0", "d0", `"memory":80`),
			fmt.Sprintf(sharedDevice, "vram"), formatAllocate("c1", "d0", `"vram":80`),
		}, formatAllocate("probe", "d0", `"vram":1`)},
		{"renamed-counter", []string{pool, first, strings.ReplaceAll(pool, "memory", "vram"), second, third}, probe},
		{"finer-unit", []string{pool, first, second, inMillis, third}, probe},
		{"coarser-unit", []string{inMillis, first, pool, second}, probe},
		// No stored verdict depends on the last action of these three, so only a later action shows a changed charge.
		{"unit-only", []string{pool, first, inMillis}, probe},
		{"resize-only", []string{pool, first, repriced, resized}, probe},
		{"coverage-only", []string{pool, first, repriced, formatSnapshot(coverageGap, repriced), formatSnapshot("", repriced, first)}, probe},
		{"breach-across-gap", []string{
			pool, first, second, third, formatSnapshot(coverageGap, pool, first, second, third), formatSnapshot("", pool, first, second, third),
		}, probe},
		{"resized-share", []string{pool, first, pod, repriced, resized, second, third}, probe},
		{"second-raise", []string{pool, first, second, formatLimit(160), third, formatLimit(240)}, probe},
		{"lowered-baseline", []string{formatLimit(160), pool, first, second, formatLimit(160), third}, probe},
		{"raise-in-snapshot", []string{pool, first, second, formatSnapshot("", formatLimit(160), first, second, third)}, probe},
		{"raise-after-overcommit", []string{pool, first, second, third, formatLimit(160)}, probe},
		{"released-in-use", []string{pool, first, pod, `"release":{"claim":"c0"}`, formatAllocate("c0", "d1", ""), first}, probe},
		{"released-in-snapshot", []string{pool, first, pod, formatSnapshot("", pool, pod)}, probe},
		{"replaced-in-snapshot", []string{pool, first, pod, formatSnapshot("", pool, formatAllocate("c0", "d1", ""), pod)}, probe},
		{"stale-prev-version", []string{pool, first, repriced, `"version":500,"prev_version":0,` + second, third}, probe},
		{"lost-window", []string{pool, first, `"version":20,"prev_version":2,` + formatSnapshot("", repriced, resized, second)}, probe},
	}
}

func listTenantCases() []changedCase {
	const (
		dedicatedNode = `"put_node":{"name":"node","tenant":"bank"}`
		dedicatedPool = `"put_pool":{"name":"gpu","tenant":"bank","devices":[{"name":"d0"}]}`
		bankClaim     = `"allocate":{"claim":"c0","namespace":"bank","devices":[{"pool":"gpu","device":"d0"}]}`
		adminClaim    = `"allocate":{"claim":"c1","namespace":"system","devices":[{"pool":"gpu","device":"d0","admin":true}]}`
		allowGlobex   = `"put_policy":{"namespace":"acme","name":"allow","from_namespaces":[{"match_labels":{"team":"globex"}}]}`
	)
	tenants, withBank := formatTenants("acme", "globex"), formatTenants("bank", "globex")
	acmePod, globexPod := formatBind("p0", "acme", ""), formatBind("p1", "globex", "")
	return []changedCase{
		{name: "dedicated-node", bodies: append(tenants, dedicatedNode, acmePod, formatSnapshot("", append(tenants, dedicatedNode, acmePod, globexPod)...))},
		{name: "removed-namespace", bodies: append(tenants, formatSnapshot("", append(formatTenants("acme"), allowGlobex)...))},
		{name: "transferred-namespace", bodies: append(tenants, allowGlobex, `"put_namespace":{"name":"acme","tenant":"bank"}`, acmePod)},
		{name: "admin-claim", bodies: append(withBank, `"put_namespace":{"name":"system"}`, dedicatedPool, adminClaim, formatBind("p0", "globex", `"c1"`))},
		{name: "late-foreign-claim", bodies: append(withBank, dedicatedPool, formatBind("p0", "globex", `"c0"`), bankClaim)},
		{name: "removed-dedication", bodies: append(withBank, dedicatedNode, `"tenant":"globex","put_node":{"name":"node"}`, globexPod)},
	}
}

# Evaluates one action for node-overcommit and counter-overcommit, with frozen charges.
#
# Rego has no state, so the policy also returns the writes and removals that bring `data` up to date. It keeps
# running totals and uses only keyed lookups, so its cost does not grow with the number of pods and claims.
# It covers what the trace needs: one device for each claim, and no pending entries or snapshots.
package overcommit

decision := {"rules": rules, "writes": writes, "removals": removals}

default rules := []

default writes := []

default removals := []

rules := ["node-overcommit"] if {
	input.kind == "bind"
	exceeds(data.usage[input.bind.node], node_usage, data.limits[input.bind.node])
}

rules := ["counter-overcommit"] if {
	input.kind == "allocate"
	exceeds(data.usage[entry.pool], pool_usage, data.limits[entry.pool])
}

rules := ["counter-overcommit"] if {
	input.kind == "allocate"
	exceeds(hold.usage, device_usage, device.capacity)
}

writes := publish(input.put_node.name, input.put_node.capacity) if input.kind == "put_node"

writes := array.concat(publish(pool.name, object.get(pool, "counters", {})), [[["devices", pool.name], devices]]) if {
	input.kind == "put_pool"
	pool := input.put_pool
	listed := {item.name: item | some item in pool.devices}
	devices := object.union(object.remove(known_devices, listed), listed)
}

writes := [
	[["usage", input.bind.node], node_usage],
	[["pods", uid], {"node": input.bind.node, "requests": input.bind.requests}],
] if input.kind == "bind"

writes := [[["usage", pod.node], add(data.usage[pod.node], pod.requests, -1)]] if {
	input.kind == "unbind"
	pod := data.pods[uid]
}

writes := [
	[["usage", entry.pool], pool_usage],
	[["holds", hold_key], {"count": hold.count + 1, "charge": frozen_charge, "usage": device_usage}],
	[["claims", uid], {"pool": entry.pool, "hold_key": hold_key, "amounts": amounts}],
] if input.kind == "allocate"

writes := [
	[["usage", claim.pool], add(data.usage[claim.pool], get_released_charge(held), -1)],
	[["holds", claim.hold_key], {"count": held.count - 1, "charge": held.charge, "usage": add(held.usage, claim.amounts, -1)}],
] if {
	input.kind == "release"
	claim := data.claims[uid]
	held := data.holds[claim.hold_key]
}

removals := [["pods", uid]] if input.kind == "unbind"

removals := [["claims", uid]] if {
	input.kind == "release"
	data.claims[uid]
}

uid := input[input.kind].pod

uid := input[input.kind].claim

node_usage := add(usage_without_pod, input.bind.requests, 1)

usage_without_pod := add(data.usage[input.bind.node], pod.requests, -1) if {
	pod := data.pods[uid]
} else := data.usage[input.bind.node]

default known_devices := {}

known_devices := data.devices[input.put_pool.name]

entry := input.allocate.devices[0] if not input.allocate.devices[0].admin

device := data.devices[entry.pool][entry.device]

amounts := object.get(entry, "amounts", {})

hold_key := concat("/", [entry.pool, entry.device])

default hold := {"count": 0, "usage": {}}

hold := data.holds[hold_key]

frozen_charge := hold.charge if {
	hold.count > 0
} else := object.get(device, "consumes", {})

pool_usage := data.usage[entry.pool] if {
	hold.count > 0
} else := add(data.usage[entry.pool], frozen_charge, 1)

device_usage := add(hold.usage, amounts, 1)

get_released_charge(held) := held.charge if {
	held.count == 1
} else := {}

publish(name, limits) := [[["limits", name], limits]] if {
	data.usage[name]
} else := [[["limits", name], limits], [["usage", name], {}]]

add(usage, charges, sign) := usage if {
	charges == {}
} else := object.union(usage, {name: total |
	some name, value in charges
	total := object.get(usage, name, 0) + (sign * value)
})

exceeds(before, after, limits) if {
	some name, used in after
	used > object.get(limits, name, 0)
	used > object.get(before, name, 0)
}

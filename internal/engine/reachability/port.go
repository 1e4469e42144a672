package reachability

import "strings"

// The ports of each protocol are one block of integers, in which port 1 has the offset 0.
const protocolSize = 65535

var protocols = [...]string{"TCP", "UDP", "SCTP"}

// portRange is half-open.
type portRange struct{ start, end int64 }

var allPorts = portRange{0, int64(len(protocols)) * protocolSize}

func (r portRange) intersect(other portRange) portRange {
	return portRange{max(r.start, other.start), min(r.end, other.end)}
}

func (r portRange) isEmpty() bool { return r.start >= r.end }

// MatchPorts matches the port numbers from first to last of protocol, or of every protocol if that is empty. A first of 0 matches
// every port. Other protocols than TCP, UDP and SCTP are not modelled, and match nothing.
func MatchPorts(protocol string, first, last int64) Match {
	if first == 0 {
		return matchOffsets(protocol, portRange{0, protocolSize})
	}
	return matchOffsets(protocol, portRange{first - 1, max(first, last)}.intersect(portRange{0, protocolSize}))
}

// MatchNamedPort is MatchPorts for the name of a container's port, which the pod's spec can give to any number.
func MatchNamedPort(protocol, name string) Match {
	return MatchPorts(protocol, 0, 0).And(MatchProperty("port " + name))
}

func matchOffsets(protocol string, offsets portRange) Match {
	var region Region
	for index, name := range protocols {
		if base := int64(index) * protocolSize; !offsets.isEmpty() && (protocol == "" || strings.EqualFold(protocol, name)) {
			region = append(region, box{ports: portRange{base + offsets.start, base + offsets.end}})
		}
	}
	return Match{lower: region}
}

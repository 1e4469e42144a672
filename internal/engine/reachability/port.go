package reachability

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// The ports of each protocol are one block of integers: first the numbers, then a hash of each name. A pod's spec decides the
// number of a name, so a rule for one name covers no number, and only a rule for every number covers the names.
const (
	maxPortNumber = 65535
	protocolSize  = 1 << 32
)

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
	if first == 0 || first == 1 && last >= maxPortNumber {
		return matchOffsets(protocol, portRange{0, protocolSize})
	}
	return matchOffsets(protocol, portRange{first, max(first, last) + 1}.intersect(portRange{0, maxPortNumber + 1}))
}

// MatchNamedPort is MatchPorts for the name of a container's port.
func MatchNamedPort(protocol, name string) Match {
	offset := maxPortNumber + 1 + int64(xxh3.HashString(name)>>33)
	return matchOffsets(protocol, portRange{offset, offset + 1})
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

// ResolveNamedPorts returns r with every port that a name in r could stand for, and every name that could stand for a port in r.
func (r Region) ResolveNamedPorts() (resolved Region) {
	for _, b := range r {
		// The last protocol of the range is the only one whose names it can lack.
		base := (b.ports.end - 1) / protocolSize * protocolSize
		names := portRange{base + maxPortNumber + 1, base + protocolSize}
		if b.ports.end > names.start {
			resolved = append(resolved, box{b.constraints, portRange{b.ports.start / protocolSize * protocolSize, names.end}})
		} else {
			resolved = append(resolved, b, box{b.constraints, names})
		}
	}
	return slices.Clip(resolved)
}

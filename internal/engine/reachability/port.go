package reachability

import (
	"cmp"
	"slices"
	"strings"
)

// The ports of each protocol are one block of integers, in which port 1 has the offset 0.
const protocolSize = 65535

var protocols = [...]string{"TCP", "UDP", "SCTP"}

// portRange is half-open.
type portRange struct{ start, end int64 }

// portSet is sorted, and has a port between any two of its ranges. It is immutable.
type portSet []portRange

var allPorts = portSet{{0, int64(len(protocols)) * protocolSize}}

// newPortSet returns the union of ranges, which it modifies.
func newPortSet(ranges []portRange) (merged portSet) {
	slices.SortFunc(ranges, func(a, b portRange) int { return cmp.Compare(a.start, b.start) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (s portSet) intersect(other portSet) (common portSet) {
	if slices.Equal(s, allPorts) {
		return other
	}
	if slices.Equal(other, allPorts) {
		return s
	}
	for len(s) > 0 && len(other) > 0 {
		if overlap := s[0].intersect(other[0]); !overlap.isEmpty() {
			common = append(common, overlap)
		}
		if s[0].end < other[0].end {
			s = s[1:]
		} else {
			other = other[1:]
		}
	}
	return common
}

// splitComplement returns the other ports: those below the first range of s, which is not empty, and those above that range.
func (s portSet) splitComplement() (parts [2]portSet) {
	start := allPorts[0].start
	for index, next := range append(slices.Clip(s), portRange{start: allPorts[0].end}) {
		if part := &parts[min(index, 1)]; start < next.start {
			*part = append(*part, portRange{start, next.start})
		}
		start = next.end
	}
	return parts
}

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
	return MatchPorts(protocol, 0, 0).And(Unmetered, MatchProperty("port "+name))
}

func matchOffsets(protocol string, offsets portRange) Match {
	var region Region
	for index, name := range protocols {
		if base := int64(index) * protocolSize; !offsets.isEmpty() && (protocol == "" || strings.EqualFold(protocol, name)) {
			region = append(region, box{ports: portSet{{base + offsets.start, base + offsets.end}}})
		}
	}
	return Match{lower: region}
}

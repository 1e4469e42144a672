package owner

import "strings"

// ListDeviceNames returns the devices of the pools of node, or else of pool. Every message must have been applied.
func (s *State) ListDeviceNames(node, pool string) (names []string) {
	selected, isKnown := s.directory.FindPool(pool)
	for index := range s.pools {
		if current := &s.pools[index]; node != "" && current.node.String() == node || node == "" && isKnown && uint32(index) == selected {
			for deviceIndex := range current.devices.All() {
				names = append(names, strings.Clone(current.devices.Name(deviceIndex)))
			}
		}
	}
	return names
}

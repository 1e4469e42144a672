package action

import "strings"

// AnyNode is the node of a local volume that has its path on every node.
const AnyNode = "*"

const localVolumePrefix = "local/"

// FormatLocalVolume returns the name of the volume with an absolute path on node.
func FormatLocalVolume(node, path string) string { return localVolumePrefix + node + path }

// ParseLocalVolume reverses FormatLocalVolume. isLocal is false for any other name.
func ParseLocalVolume(name string) (node, path string, isLocal bool) {
	rest, isLocal := strings.CutPrefix(name, localVolumePrefix)
	end := strings.IndexByte(rest, '/')
	if !isLocal || end < 0 {
		return "", "", false
	}
	return rest[:end], rest[end:], true
}

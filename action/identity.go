package action

import (
	"fmt"
	"strconv"
	"strings"
)

const maxClusterNameBytes = 63

// ValidateCluster returns an error unless cluster is a valid name with an optional epoch suffix.
func ValidateCluster(cluster string) error {
	name, epoch, hasEpoch := strings.Cut(cluster, "@")
	if err := ValidateClusterName(name); err != nil {
		return err
	}
	if hasEpoch {
		if _, err := strconv.ParseUint(epoch, 10, 31); err != nil || epoch[0] == '0' {
			return fmt.Errorf("epoch %s is not an integer from 1 to 2^31-1 without leading zeros", quoteInput(epoch))
		}
	}
	return nil
}

// ValidateClusterName returns an error unless name is a valid cluster without an epoch suffix.
func ValidateClusterName(name string) error {
	isValid := name != "" && len(name) <= maxClusterNameBytes
	for index := 0; isValid && index < len(name); index++ {
		c := name[index]
		isValid = 'a' <= c && c <= 'z' || '0' <= c && c <= '9' || index > 0 && (c == '.' || c == '_' || c == '-')
	}
	if !isValid {
		return fmt.Errorf("%s does not match [a-z0-9][a-z0-9._-]{0,62}", quoteInput(name))
	}
	return nil
}

// SplitEpoch splits a valid cluster such as "eu-1@2" into its name and epoch. Without a suffix the epoch is 1.
func SplitEpoch(cluster string) (name string, epoch int) {
	name, suffix, hasEpoch := strings.Cut(cluster, "@")
	if !hasEpoch {
		return name, 1
	}
	epoch, _ = strconv.Atoi(suffix)
	return name, epoch
}

// SelectsCluster reports whether filter is empty, is cluster itself, or is the name of cluster without its epoch.
func SelectsCluster(filter, cluster string) bool {
	name, _ := SplitEpoch(cluster)
	return filter == "" || filter == cluster || filter == name
}

// ParseID is the inverse of FormatID.
func ParseID(id string) (cluster string, version int64, err error) {
	cluster, digits, _ := strings.Cut(id, ":")
	version, err = parseInteger(digits)
	if err != nil || version < 1 || ValidateCluster(cluster) != nil {
		return "", 0, fmt.Errorf("invalid action ID %s: expected CLUSTER:VERSION, such as eu-1:1042", quoteInput(id))
	}
	return cluster, version, nil
}

// ShardKey returns the name by which the action is routed: its tenant, or else the object that it writes.
func (a *Action) ShardKey() string {
	if a.Tenant != "" {
		return a.Tenant
	}
	if s, message := inspectBody(a.Body); len(s.fields) > 0 && s.fields[0].valueType == typeString {
		return *(*string)(s.fields[0].getAddress(message))
	}
	return ""
}

// Clone returns a copy of a valid action that shares no memory with it.
func (a *Action) Clone() *Action {
	clone := new(Action)
	if err := new(Parser).readBinaryAction(appendBinaryAction(nil, a), clone); err != nil {
		panic(fmt.Sprintf("action %s cannot be cloned: %v", a.ID(), err))
	}
	clone.PrevVersion = a.PrevVersion
	return clone
}

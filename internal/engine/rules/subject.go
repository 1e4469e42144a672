package rules

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// SubjectFieldNames lists the JSON names of the fields of api.Subject, in the order by which subjects are sorted.
// The order is stored in condition keys and checkpoints, so a new field goes at the end.
var SubjectFieldNames = [...]string{"node", "pool", "device", "tenant", "counter", "namespace", "policy", "pod", "claim",
	"family", "resource", "workload", "role_binding"}

// ListSubjectFields returns the fields of subject in the order of SubjectFieldNames.
func ListSubjectFields(s *api.Subject) [len(SubjectFieldNames)]*string {
	return [...]*string{&s.Node, &s.Pool, &s.Device, &s.Tenant, &s.Counter, &s.Namespace, &s.Policy, &s.Pod, &s.Claim,
		&s.Family, &s.Resource, &s.Workload, &s.RoleBinding}
}

// SelectFields returns subject with only the fields whose JSON names are given.
func SelectFields(subject api.Subject, names []string) api.Subject {
	for index, field := range ListSubjectFields(&subject) {
		if *field != "" && !slices.Contains(names, SubjectFieldNames[index]) {
			*field = ""
		}
	}
	return subject
}

// GetObjectSubject returns the subject that is a pod or claim.
func GetObjectSubject(object api.Holder) api.Subject {
	return api.Subject{Tenant: object.Tenant, Namespace: object.Namespace, Pod: object.Pod, Claim: object.Claim}
}

// CompareSubjects orders subjects by their fields.
func CompareSubjects(a, b *api.Subject) int {
	otherFields := ListSubjectFields(b)
	for index, field := range ListSubjectFields(a) {
		if *field != *otherFields[index] {
			return strings.Compare(*field, *otherFields[index])
		}
	}
	return 0
}

// ConditionID is the binary form of an api.ConditionKey. It is a cryptographic hash, because tenants choose names.
type ConditionID [16]byte

// NewConditionID identifies the condition that subject is in if it breaks rule. The empty subject stands for the
// rule's group.
func NewConditionID(rule *Rule, subject api.Subject) ConditionID {
	// These fields follow from the others, and can change while the condition lasts.
	if subject.Pod != "" || subject.Claim != "" {
		subject.Tenant, subject.Namespace = "", ""
	} else if subject.Namespace != "" {
		subject.Tenant = ""
	}
	encoded := append(make([]byte, 0, 256), rule.GetConditionRule(&subject).Name...)
	for index, field := range ListSubjectFields(&subject) {
		if *field != "" {
			encoded = append(binary.AppendUvarint(append(encoded, byte(index)), uint64(len(*field))), *field...)
		}
	}
	digest := sha256.Sum256(encoded)
	return ConditionID(digest[:len(ConditionID{})])
}

// FormatKey returns the identifier as the API shows it.
func (id ConditionID) FormatKey() api.ConditionKey {
	return api.ConditionKey(hex.AppendEncode(make([]byte, 0, 2*len(id)), id[:]))
}

// NewConditionKey is NewConditionID in the API's form. rule must be registered.
func NewConditionKey(rule api.Rule, subject api.Subject) api.ConditionKey {
	return NewConditionID(Find(rule), subject).FormatKey()
}

// ParseConditionKey reverses FormatKey.
func ParseConditionKey(key api.ConditionKey) (id ConditionID, isValid bool) {
	decoded, err := hex.DecodeString(string(key))
	if err != nil || len(decoded) != len(id) {
		return id, false
	}
	return ConditionID(decoded), true
}

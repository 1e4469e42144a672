package api

// ConfigRevision is the reply of GET /v1/config/revision.
type ConfigRevision struct {
	// Revision rises with each change of the configuration.
	Revision uint64 `json:"revision"`
}

package simulator

// Release is a faulty release of the control plane, which runs for a while in every second cluster, starting with the
// largest. It binds pods to one node after another, far beyond its capacity, admits them beyond their quota, allocates
// shares of full devices, and releases the claims of pods that are still terminating.
type Release struct {
	// ErrorProbability is the probability that it ignores a limit in one decision. At 0 there is no release.
	ErrorProbability float64
	// StartActionCount and EndActionCount bound it, in actions of the whole fleet since the initial state.
	StartActionCount, EndActionCount float64
}

// triggerReleaseError reports whether the release ignores a limit in the current decision.
func (c *Cluster) triggerReleaseError() bool {
	release, fleetActionCount := &c.config.Release, float64(c.steadyActionCount)/c.Weight
	isRunning := c.HasRelease && fleetActionCount > release.StartActionCount && fleetActionCount <= release.EndActionCount
	return isRunning && c.random.Float64() < release.ErrorProbability
}

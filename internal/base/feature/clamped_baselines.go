package feature

// ClampedBaselines keeps the value of a baseline that a finer unit clamps. Before it, the next limit in a coarser unit replaced
// that baseline, so a raise was believed.
const ClampedBaselines Gate = Release031

// UncertainClampedLimits compares use with a limit that was published clamped, once a coarser unit shows a higher one. Use above it
// is unchecked. Before it, a pool believed the higher limit, and a named counter took it for a certain raise.
const UncertainClampedLimits Gate = Release031

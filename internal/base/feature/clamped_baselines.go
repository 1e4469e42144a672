package feature

// ClampedBaselines keeps the value of a baseline that a finer unit clamps. Before it, the next limit in a coarser unit replaced
// that baseline, so a raise was believed.
const ClampedBaselines Gate = Release031

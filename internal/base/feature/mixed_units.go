package feature

// MixedUnits leaves a charge unchecked if its quota or parent counter sums amounts in several stated units, and converting them
// gives another verdict.
const MixedUnits Gate = Release031

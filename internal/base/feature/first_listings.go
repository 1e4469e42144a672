package feature

// FirstListings tells a pool's counter that was never listed from one that was withdrawn at a limit of 0. Before it, both had
// a baseline of 0, from which the first listing of the former was recorded as a raise, and a raise of the latter was believed.
const FirstListings Gate = Release031

package feature

// BoundedDelayedRecords lets a review end the delays of the clusters that have the most, once all delayed records exceed their
// memory. Before it, they refused the input without which their clusters were never reviewed.
const BoundedDelayedRecords Gate = Release031

package feature

// DerivedUnknownClusters lets the confirmation of a cell leave out the records of the clusters that it may lack, which every
// node derives. An earlier release would confirm the cell without them.
const DerivedUnknownClusters Gate = Release031

// ReplacedAlertCopies lets the directory replace its copy of another cell's alerts. An earlier release would ignore the new
// copy, or append it to the former one.
const ReplacedAlertCopies Gate = Release031

// ArrivedRuleHistory starts the history of disabled rules for a cluster that arrives from a cell without DisabledRuleHistory. An
// earlier release would compute another result for its Unfence.
const ArrivedRuleHistory Gate = Release031

// RecoveredAlertDelivery sends the alerts that a restored cell has recovered to its webhooks at once. An earlier release would
// ignore the command, and then refuse the progress of that delivery.
const RecoveredAlertDelivery Gate = Release031

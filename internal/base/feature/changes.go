package feature

// ChangeHistory records each write of an administrator in the control log. Release 0.2.0 lacks that state machine.
const ChangeHistory Gate = Release030

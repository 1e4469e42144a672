package feature

// ReplacementPages makes a cell that replaces another send each opening under a key that its predecessor cannot have used,
// and end the predecessor's pages at every receiver. Without it, a receiver discards such an opening as a repetition.
const ReplacementPages Gate = Release030

// Package reachability evaluates network policies as ordered tiers of allow, deny and pass rules. It is pure, and knows no
// dialect.
//
// A connection has a subject, which is the pod that a policy selects, a peer at its other end, and a port. A Region is a set
// of connections, stated as constraints on the labels of both pods and of their namespaces. Regions are closed under union,
// intersection and difference, so one evaluation covers every pod that could exist, whatever labels a tenant gives it.
//
// What a dialect cannot state exactly is a Match with two bounds. A Plan uses one of them throughout: with Lower it finds only
// connections that are certainly allowed, and with Upper it misses none.
package reachability

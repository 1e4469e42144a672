// Package security provides the certificates, TLS configurations and bearer tokens of a cell.
//
// Certificates and tokens are read from files and reloaded when those change. A file that fails to load
// leaves the previous content in force. No error or log record of this package contains a secret.
package security

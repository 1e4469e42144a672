# Clients kept the credentials of their start

- **Found by** independent testers (models).
- **Symptom.** After the documented replacement of the authority, an agent retried certificate errors without end, and a followed fleet feed
  silently omitted a cell. After a token's rotation the agent exited and lost its buffer.
- **Cause.** A client copied the authorities and the token once.
- **Fix.** `Options.GetAuthorities` is read for each connection, and `Options.RefreshToken` after a 401. Reading the token file for every request was rejected:
  a new token can reach the client's file before the nodes know it. A token file with a byte order mark is now read too.
- **Tests.** `TestRefusedTokenIsReplaced`, `TestNewConnectionTrustsTheCurrentAuthorities`, `TestClientOfAFollowedFeedTrustsAReplacedAuthority`, `TestSecretFileMayHaveByteOrderMark`.
- **Cost.** One read of the CA file for each new TLS connection.

# `?dry_run=true` was ignored, and the write applied

- **Found by** independent testers (models).
- **Cause.** Only handlers that read a parameter refused unknown ones.
- **Fix.** Every other endpoint below `/v1` refuses any parameter.
- **Test.** `TestEveryEndpointRefusesAnUnknownParameter` tries the whole route table.
- **Cost.** A client that passed a parameter without effect now gets 400.

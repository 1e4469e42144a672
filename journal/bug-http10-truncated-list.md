# Over HTTP/1.0 a truncated list looked complete

- **Found by** an independent tester (a model).
- **Symptom.** Behind nginx, a read of verdicts that retention overtook ended cleanly after 117,421 of 1,000,000 lines.
- **Cause.** The node closed the connection in order. Without chunks, that is the normal end of a reply.
- **Fix.** Until such a reply is complete its socket has a linger time of 0, so an abort or the end of the process resets the connection.
  Refusing HTTP/1.0 was rejected, because it is the default of nginx.
- **Test.** `TestTruncatedListIsAnErrorOverHTTP10`.
- **Cost.** None.

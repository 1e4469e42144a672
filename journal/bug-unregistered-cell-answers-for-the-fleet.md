# An added cell called the fleet current while another cell was down

- **Found by** an independent tester (a model). [The wait for every other cell](bug-restored-directory-serves-without-added-cell.md) made it last.
- **Symptom.** A running cell was added while another was down. Its fleet status was `current`, and its fleet alerts had no notice of that cell.
- **Cause.** Until it registers, it knows only the cells of its file, and it does not report that it waits, because it checks its own clusters.
- **Fix.** It answers for the fleet, also in `GET /v1/limits`, only if the directory's cell shows that no directory exists yet.
- **Test.** `TestUnregisteredCellAnswersNoFleetQuery`.
- **Cost.** 503 from that cell until it has joined. While the directory is being formed, its fleet queries need the directory's cell.

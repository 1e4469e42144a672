# Names of invalid UTF-8 made each load endless

- **Found:** A test on a real API server: after 1,001 Roles whose names begin with 0xFF, a restarted agent listed one page 19,000 times.
- **Cause:** The API server's continue token replaces invalid bytes with U+FFFD. That sorts before 0xFF, so the page repeats. It sorts after 0x80, so such names would have been skipped silently.
- **Fix:** A page is extended until it ends at another name, up to 128 MiB. Beyond that the kind is a gap. The page after a restart came after 1.2 s.
- **Test:** `TestListNeitherRepeatsNorSkipsNamesOfInvalidUTF8`.
- **Cost:** Such a page is read up to a few times.

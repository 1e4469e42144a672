# One checkpoint file for each cluster

## Problem

0.1.0 froze all clusters at one cut and wrote them as one file. That needs a point at which no cluster is inside a step, which the new core does not have. It also
costs the whole state each minute, however little has changed. At ten times the reference fleet that was 1,193 MiB a minute, with a pause of 20 to 90 ms.

Three faults had one cause, that the checksum of a file was taken from the disk: a table that was damaged before its first checkpoint got a valid checksum, a
truncated one got a new one, and both then reached backups and peers. A fourth had the opposite cause: any failed read counted as damage, so running
out of file descriptors condemned every checkpoint.

## Options

Measured on a prototype of 0.1.0 at ten times the fleet, where 27% of the objects change in a minute:

| Design | MiB a minute | Cost |
|---|---|---|
| The whole cell | 1,193 | One long pause |
| The whole cell, one cluster at a time | 1,193 | Pauses under 10 ms |
| **A cluster when its log has outgrown its file** | about 840 (estimated) | Idle clusters cost nothing |
| Dirty 4 KiB pages | 3,620 | 87% of the pages are dirty after a minute |
| Changed records | 350 to 650 (estimated) | Tombstones, merges and slower loads |
| Objects in Pebble | 4,100 | 25 µs an action |

A delta format would halve the writes at best. The third design needs no new format, and bounds the writes by the log's own.

## Details that took thought

**A file may hold only verified steps.** A file ahead of the published position could never produce the missing results again, and one with a wrong digest would
bring a divergence back at each reload. So the writer freezes first, waits for a committed result with the same digest, and otherwise links the previous file.

**A reload and a commit exclude each other.** Loading a cluster deletes the blocks that are newer than its file. If that happened between the choice of a new
file and the freeze of the block store, the new file would lack them. A reload before that point invalidates the new file, and one after it waits.

**A backup is not just a checkpoint.** The first design archived one as it was. But its log position is the lowest of its clusters, and the published positions are further
on. A restored cell would write new entries at indexes that some clusters had already passed, and those would skip them. A backup therefore carries
the entries up to a ReadIndex taken after the publisher was frozen. The same file format takes a stuck cluster's input out of the log. The pipeline
knows nothing of it: its log reader serves those indexes from memory.

**Checksums come from the writer.** Validating a table with its own block checksums was the first idea. It passes an older table that was copied over a newer one.
The stores now live on a file system wrapper that hashes each table as Pebble writes it, and follows the hard links.

**Damage is anything but a known list of limits.** The reverse list would miss the next kind of corruption, and a wrong "damaged" is harmless as long as nothing
is deleted before a newer checkpoint is durable. Errors of system calls never count against a checkpoint that matches its checksums, since they may come from a write.

## What the tests found

- A cluster that is stuck in its very first step has an empty file, which equals its last known state. It was therefore never due, never counted as stuck, and pinned its log.
  A file is now current only if no input waits for the cluster.
- A download was installed even when replay had overtaken it, which stopped a node that was already serving. It is now discarded.
- With 3,000 alerts a second, on an overloaded machine, a restarted node never caught up. The publisher is serial, and each alert scanned the members of a storm incident three times.
  Comparing less in those scans gained nothing (4.06 and 3.95 s of CPU in 15 s), and neither did sorting the alert index's writes: the time was in cache misses. An index of the members
  brought it to 1.62 s, in a run with less noise. The whole publisher then took 4.9 s, against 3.5 s in 0.1.0.
